# Clusters that need no tuning

## Problem

A scan of codes took about 22 ns a document on the busy test machine: 20 ms for 850,000 unfiltered vectors, where Lucene's HNSW took 7.8. The prototype's postings (4 of 4,096 clusters for each vector) fixed that, but its number of probes was
tuned for each filter, from 25 to 828. On data without clusters, a fixed number would lose most neighbors without a sign. [The manual](../../docs/measurements/vectors-and-saved-searches.md) has the final figures.

## When to stop probing

| option | verdict |
|---|---|
| a fixed number of clusters, or of candidates | Not built, for the reason above. |
| stop when a round adds none of the best 10 | Not built. Ten samples are few: I estimated that 15% of the searches on random vectors would stop far too early. |
| **stop when the later half of the candidates has added few of the best 40** | Chosen. The error bounds make a search score those 40 anyway. Halves are counted in matching candidates, so empty clusters under a hostile filter are no evidence. |

Recall@10 and the mean number of clusters, on 850,000 real embeddings:

| late share / sample | no filter | price 10% | nearest category | farthest category |
|---|---|---|---|---|
| 0.03 / 40 | 0.986, 38 | 0.988, 40 | 0.993, 32 | 0.993, 74 |
| 0.06 / 40 | 0.983, 28 | 0.985, 34 | 0.989, 29 | 0.991, 76 |
| **0.11 / 40** | 0.973, 19 | 0.976, 27 | 0.983, 24 | 0.984, 70 |
| 0.16 / 20 | 0.970, 17 | 0.964, 21 | 0.972, 22 | 0.972, 65 |

The means omit the searches that fell back to a scan, which were 70 to 85% of those with the farthest category. I kept a margin above 0.95, because only one model was measured. On Gaussian vectors the test measures a recall of 0.99.

A test as a user then found a recall of 0.83 for products with vectors whose lengths vary log-normally (σ = 2). I reproduced 0.81, and changed three things, in this order:

| change | recall |
|---|---|
| Keep 40 documents instead of 10 for products and distances, whose best 40 the bounds do not always cover. This was my first guess at the cause. | 0.81 |
| The later half must also be half of the clusters. The short vectors all lie in one direction from the mean, and one huge cluster of them had counted as evidence. | 0.91, and 0.87 without the first change |
| Scan if the lengths' coefficient of variation is over 0.4. | that of the scan |

The manual's timings on 5 shards precede these changes. For cosines, only the second one applies, which can add a round.

## One threshold for a node

`k` applies to each shard. But a page of at most `k` hits needs only the best of all shards, and the total needs only the filter's counts. That took 2.2 ms instead of 4.0 without a filter, and 2.1 instead of 5.4 with 10%.
The node first split such a search among threads by shards, like any search of over 1 ms, and each part repeated most of the work. It no longer does; the HTTP runs were too noisy to show the gain.

## Assignments

| step | µs for one vector |
|---|---|
| the centroids' codes as rows, with the slow dot product of [the first kernel](vector-storage.md#scores-are-reproducible) | 113 |
| transposed codes, 24 instead of 30 candidates, and the fixed dot product | 41 to 45 |

Training adds about as much as one more assignment for each of 786,000 samples.

A merge must not repeat that work. Passing the cluster IDs through merges would have needed hooks in the store, and would not have covered updates. The clusters are instead remembered by a hash of the row.
The first table had buckets of 8 that overwrote an entry when full; a test found that it forgot 0.3% at once. It now probes linearly and never forgets, and its being full is what triggers new centroids, so growth and drift need no rule of their own.

## What stays approximate, and what does not

A scroll and a point in time use no clusters. A test showed that their neighbors otherwise change when the postings arrive.

I first gave `min_score` the bounds of a search for `k`. A test as a user found 0.5% of the documents within the limit missing, although the manual promised all. It now uses 6 standard deviations.

## What is left

A profile without a filter has 28% in the cache misses of gathering codes, 13% in the postings, 18% in the estimates and 10% in scoring. The target of a fifth of HNSW's time on 10 shards is not established: six passes took 2.4 to 3.6 ms, against 15.5 if HNSW's time doubles from 5 shards, which was not measured.
Codes in cluster order would remove those misses for four times their bytes. After a restart, a node needs 70 to 90 µs of CPU time for each vector until it has its clusters; storing the assignments would remove that.

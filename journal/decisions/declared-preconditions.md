# A search shortcut needs a declared precondition

## Problem

Testers of release 0.4.0 found ten wrong answers in the search kernel (X1 to X8, F4, F5). Most came from a shortcut that applied unless a case opted out, and that assumed a property which nothing stated.
The comparison with Lucene had missed them: its queries were a hand-written list, its fields had the default analyzer and similarity, and its reference searcher had no similarity.

## Options

| shortcut | chosen | rejected |
|---|---|---|
| ranking by tiers | `ScoringMatcher.isMonotonic`, false by default | Excluding the documents of finished terms from later steps costs every text search a pass, and a script has no bound to prune by anyway. |
| phrase bounds | all terms if the index analyzer declares distinct positions, otherwise the first term | Counting a repeated position once would differ from Lucene's explanation. Always using the first term loosens the bounds of ordinary fields. A flag in each segment needs a new format. |
| histogram ranges | `Rounding.isMonotonic` for the range in use | A monotonic key puts some minutes into the wrong day. |
| radius search | the Cauchy-Schwarz bound, from the numbers that a code already has | Scoring every vector is simpler, but gives up the pruning of a tight radius. |
| similarity | every plan and searcher takes the schema | Passing the similarities to the two callers that lacked them leaves a default for the next one. |

The rejected options were not built, so they have no figures.

## Cost

`bin/bench-kernel` ran release 0.4.0 and the fixed build alternately in one thread, on 4 shards of 40,000 listings with a shared index. The machine's 32 cores had a load average of 94 to 270 from other work.
The fixed build also had the other changes since that release, and its segments had other sizes. The figures are µs of CPU time for a search, in three runs of 15 s.

| kind | 0.4.0 | fixed |
|---|---|---|
| mix | 127, 121, 126 | 128, 122, 127 |
| keywords | 162, 155, 161 | 161, 155, 161 |
| facets | 214, 201, 210 | 222, 205, 218 |
| geo | 116, 109, 111 | 117, 112, 114 |
| phrase | 1,653, 1,347, 1,279 | 1,600, 1,317, 1,250 |
| synonyms | 284, 265, 274 | 298, 270, 272 |
| recency score | 242, 229, 242 | 240, 226, 242 |

The mix is within 1%. The 2% to 4% of facets were not traced to a change. Phrases on fields with stacked tokens, and `knn` on many small shards, were not timed.

The vector figures are counts from `KnnRecallTest` and `KnnExactnessTest`, with the earlier rule switched on in the fixed build.

| | earlier rule | fixed |
|---|---|---|
| vectors scored in a shard of about 7,300, for a radius that holds 7% of them | 5,330 | 7,238 |
| vectors scored for `k: 10`, with 2 used components of 1,024 | 107 | 94 |
| recall of that search in `l2`, `cosinesimil` and `innerproduct` | 0.88, 0.81, 0.97 | 0.98, 0.95, 0.97 |

The proven bound lies about 0.8 times the product of the residuals' lengths above the estimate, so it prunes only a tight radius.

## The generated comparison

`FastPathEquivalenceTest` has a template for each record of `Query`, `ScoreFunction.Formula`, `SortKey`, `AggregationType` and `Rounding`, and fails for a record that no search contained.
Analyzers are no sealed type, so they come from a list of chains. A new component is safe without a template, because it declares nothing.
The reference is Lucene, with aggregations in batches of 1 to 16 documents. The executor runs on the shards, on the shared index, and in partitions after an injected 429.

Its first run found a [further bug](../bugs/search/phrase-beside-a-lucene-clause.md). Another 20 seeds of up to 1,500 searches found no difference. One of them ended in a correct 429, so empty buckets are now generated at one level only.

Each fix was switched off in turn. Of the 4 seeds, 3 then failed for X1, X2 and either half of X4, and 1 for X8 and for the new bug. **None failed for X5 at first:** no search repeated a document above a partitioned `terms`.
With a template of that shape, 2 fail. Both sides of the comparison share the rounding cache and the parser, so X6 and X7 have tests with known results instead.

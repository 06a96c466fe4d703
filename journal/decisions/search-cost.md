# Where a search's time goes on full shards

## Problem

Searches were 64% of the CPU time of `production`, and the goal was to halve theirs. **That is missed.** The kernel gained 1.1x on 10 shards and 1.2x on 50, and a whole search 1.05x at a fan-out of 10.

## Method

All figures are from an AMD EPYC virtual machine with 32 cores, at a load average of 50 to 170 from other work. A dependent cache miss took 420 ns there, and an independent one 10 ns.
The clusters had 100 shards of 170,000 listings without a replica, and ran `production`. Times are CPU time. Kernel builds alternated in one thread of `bin/bench-kernel`, which also compares their answers.

Whole searches were compared **in one cluster of 10 nodes, with the even nodes on one build and the odd ones on the other.** Every search asks every node, so both halves get the same work at the same time.
Two halves with the same build differed by at most 0.7% in six windows of 10 s, which no earlier method had reached.

## Before the changes (e899f91d)

µs for a search, on the `client` and `search` threads of all nodes. The limits are estimates: the cache lines and system calls that the analysis of release 0.3.0 counted, scaled by the lookups, requests and fetched hits of each layout.

| | 2 nodes of 50 shards, 840 searches/s | limit | 10 nodes of 10 shards, 465 searches/s | limit |
|---|---|---|---|---|
| ranking, with document frequencies | 590 | 62 | 1,140 | 62 |
| counting and facets | 460 | 204 | 800 | 204 |
| term lookups | 60 | 2 | 170 | 8 |
| decoding, compiling and planning | 160 | 10 | 730 | 50 |
| fetch | 280 | 65 | 540 | 93 |
| system calls | 250 | 42 | 690 | 210 |
| HTTP parsing and rendering | 160 | 25 | 260 | 25 |
| coordination, acquisition, codecs, event loop | 580 | 18 | 1,830 | 90 |
| **total** | **2,540** | **430** | **6,160** | **740** |

All data was in memory. Over the whole run on 2 nodes, with its restart, the typical search took 3 to 5 ms by its kind, and the slowest 1% 104 ms.

Counters in the kernel showed which searches cost most. The table has one node's means on 50 shards.

| search | share of the searches | of the kernel's time | µs to count; to rank | blocks of codes | scattered values | decoded postings | scored documents |
|---|---|---|---|---|---|---|---|
| facets of a category | 5% | 6.5% | 514; 37 | 14,700 | 2,900 | 0 | 0 |
| facets of 1, 2 or 3 words | 4% | 26.5% | 1,450 to 3,380; 440 to 1,120 | 24,000 to 68,000 | 19,000 to 30,000 | 51,000 to 195,000 | 270 to 500 |
| 1 word | 15% | 16.4% | 60 to 220; 220 to 360 | 500 to 800 | 3,000 to 5,000 | 6,000 to 20,000 | 300 to 380 |
| any of 2 or 3 words | 16% | 23.3% | 45 to 220; 280 to 800 | 500 to 1,400 | 2,800 to 5,500 | 10,000 to 39,000 | 150 to 240 |
| by date | 24% | 3.9% | 15; 43 | 170 | 390 | 10 | 0 |

So counting and ranking rarely visit the same matches: a count ends after 5,400 of them, and a ranking scores 300. What stood out was the price filter of facets, which read up to 17 MB of codes.

## Each change's own gain

| change | measured on | gain, three runs |
|---|---|---|
| `QuantileBitmaps`, with no bounds for scattered blocks, sorted recent deletions and a hash table of tracked terms | 50 shards | facets 1.38x to 1.47x, mix 1.11x to 1.14x |
| A count starts at the densest term. The threshold precedes deletions and frequent filters. A term in most documents has no runs. Ascending documents are listed without marks. | 50 shards | keywords 1.07x to 1.08x, mix 1.04x to 1.06x |
| A fetch loads the cache entries and records of 32 hits together | 10 shards, `--fetch` | mix 1.03x to 1.04x |
| A ranking by score starts in the largest segment | 10 shards | keywords 1.02x to 1.03x, with a decay 1.04x to 1.05x; within the 4% by which copies of a build can differ |
| A sort by one keyword breaks the ties of its last term in batches | 10 shards | 3.3x to 3.7x on a sort of all listings |
| No split of a search under 10 ms on a busy node, nested `TaskMemory` without a binding, variants in an array | | not measured alone |
| **all** | 50 shards, AVX2 | mix **1.20x to 1.21x** |
| **all** | 10 shards | mix **1.10x** |
| **all** | the cluster's halves | **1.05x** (0.948, 0.952 and 0.955 of the CPU time) |

The sort by a keyword had been slow because the first seller has thousands of listings, and Lucene's comparators read two values of each, one cache miss after the other.

### Ranges by quantiles

| option | bytes read for each document | verdict |
|---|---|---|
| 16-bit codes | 2 | Kept for few candidates. |
| 8-bit codes | 1, and a miss for each document that shares a code with an end of the range | Not built: in a dense block that is about one more line, so nothing is saved. |
| bit slices | about 1.1 with early termination | Not built. |
| 64 cumulative bitmaps | 0.25, and the ends from the column's order | Not built: 8 bytes of heap for each document. |
| **32 bitmaps of half the quantiles each** | the same | Chosen, at 4 bytes for each document. They hold no query's parameters, so they serve ranges that never repeat. |

## What failed

- **A loop that only loads the cache lines, before each loop that uses them.** In a microbenchmark, a gather with 20 dependent instructions took 60 ns for each line, and one without them 10.
  I expected a third of the kernel from that. Such loops before codes, bounds, ranks, frequencies, deletions and lists gave 0.97x to 0.99x, on 10 shards and on 50. They were removed.
- **The JVM's default inlining:** nothing in the kernel, and 0.98 to 1.00 of the CPU time between the cluster's halves.
- **Huge pages for class metadata and the C heap,** forced from outside: 0.98 to 0.99. That does not justify finding those regions from Java.

## Result

The kernel on 10 shards, with `--later-updates 12000` and a count limit of 1,200, in µs: the median of three runs with AVX2. For release 0.3.0, `StoredShardGroup` was compiled against its package names.

| build | keywords | by date | by price | facets | geo | later page | seller | with a decay | mix |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 459 | 105 | 213 | 992 | 320 | 149 | 90 | 813 | 369 |
| e899f91d | 228 | 58 | 103 | 472 | 150 | 82 | 47 | 328 | 182 |
| 4bc6fd17 | 212 | 56 | 101 | 368 | 146 | 78 | 43 | 319 | 164 |

That is **2.25x to 2.31x** release 0.3.0, and 2.13x to 2.21x with AVX-512, against a target of 5x.

Ten nodes of 4bc6fd17 on 6 cores served 2,700 operations/s at a fan-out of 10, with **1.79, 1.86 and 1.96 ms** of CPU time for each, against a target of 0.6. The search threads allocated **130 kB** for each operation, against 40,
and the write path about 25 more. A replica would add to both figures. Release 0.3.0 was not measured in that layout.

## Do the tests notice?

`IndexFormatTest` failed when the last run of a range was not compared with its end. `SortedSegmentTest` failed when a count omitted the blocks before its first window, and when document frequencies ignored the recent deletions.

## What stands in the way

- **No cause is large.** In the kernel on 10 shards, the highest method is the read of scattered values, at 9% from a dozen callers. Every other one is under 3%.
  A keyword search takes 180 µs on 10 shards and 400 on 50, so about 125 µs do not depend on the data. They are the compilation, and a dozen windows in four segments until the threshold is high.
- **At a fan-out of 10, the kernel is 29% of a search.** A kernel that cost nothing would give 1.4x. The rest is code that runs once for each request, after other work has evicted it from the core's cache:
  compiling a query takes 37 µs there, and decoding its 200 bytes 15. Only fewer node requests, or several requests for each wake-up, would change that by a large factor.
- **Allocation is as flat.** The largest item, the sources of remote hits, is 5% of a search's bytes, and the ten largest are 23%.
- **Document frequencies by shard** are 6 to 10% of the kernel. Tracking the rare terms too would remove about half of that, for 18 more bytes of heap for each document.

## Three features with a small lead over OpenSearch

One CPU profile of each (`wulan bench features`, a million listings, 4bc6fd17, 4 seconds). None was changed, because no single item exceeds a quarter of the time.

| Feature | Largest shares of the node's CPU time |
|---|---|
| `avg` of a date range | reading the column 24%, the exact sum 23%, converting the bitmap to document numbers 12% |
| `date_histogram` of a date range | reading the column 25%, counting by bucket 20%, converting the bitmap to document numbers 11% |
| `rescore` | 15% in samples that probably belong to the decay's `exp` (the profiler attributes most to a neighbouring frame); every other engine method is at most 2% |

Not tried: summing in vector lanes, and counting a histogram from the column's value order without reading the values.

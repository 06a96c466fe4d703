# Why a bulk load is not twice as fast as in 0.3.0

## Problem

The target was a load of `production` in half the time of release 0.3.0. With the shared index, one measurement had instead shown 326 s against 271 s. I had assumed that the shared index was the cause.
It is not: an index that nobody searches has none.

## Where the time goes

Both builds loaded 17 million listings with one replica at the same time, each into four data nodes with 4 GB heaps on 16 virtual cores (AMD EPYC), with 24 requests in flight. The new build had the
[bulk merges](bulk-merges.md) and the [analyzed form](deferred-inversion.md). The table has µs of CPU time for each listing, on both copies, in one run. The host took about 15% of the cores.

| threads | 0.3.0 | new |
|---|---|---|
| validation, parsing, analysis, inversion and lookups | 54 | 61 |
| flushes, with those of commits | 42 | 34 |
| merges | 31 | 22 |
| garbage collection | 15 | 28 |
| loops, requests and the WAL | 18 | 20 |
| compiler and others | 8 | 7 |
| total | 168 | 172 |
| seconds | 252 | 277 |

In the new build's profile, inversion has 11%, Zstandard 10%, the two parses on the copies 6%, validation 3%, analysis 4% and the lookups of IDs 4%. No item is large. Even without any cost for inversion,
flushes, merges and garbage collection, the load would take 69 µs, against a target of 84. So twice the speed needs a replica that receives segments instead of indexing, which is another protocol.

The garbage collector doubled when its pause goal fell to 30 ms, [for the sake of searches](runtime-tuning.md). In a load, its young generation then stays at the minimum, so every array that a tail outgrows is
promoted first. A class histogram showed 1.9 kB of such arrays for each listing in a tail, beside 0.8 kB for its record.

## Changes

| change | reason |
|---|---|
| A new dictionary of heads is adopted only if it saves 3% on samples that it was not trained on. | The first large merge trained one, and a third of all heads were then compressed again: 3% of the load. |
| A dense column of a tail shares one array of doc IDs. | It halves the heap of a listing's 27 columns. |

With both, a load of 25 shards of 60,000 listings into two nodes on 8 cores alternated with 0.3.0. It took 63, 36 and 35 s against 46, 37 and 35 s, and 216, 151 and 152 µs for each listing against 180, 159 and 157.
The machine was overloaded in the first pair. So the load is about as fast as in 0.3.0. The full size was not measured again, and neither change was measured alone.

## Not built

**Inverting only at the flush, on a shard that nobody searches.** A tail would keep 0.6 kB of analyzed form instead of 1.9 kB of arrays, and those arrays would die young. That would save an estimated 12%.
But the first search during a load, such as a count of its progress, would invert up to 380,000 listings on a node: 3 s of CPU time, and 700 MB of heap that no budget has reserved.
It needs a reservation from the previous tail's measured size, and inversion in the background.

**Passing the primary's validation on to its own indexing** would save one of three parses, or 3%.

# A merge policy that follows the searches

## Problem

One policy served every searched shard: a size ratio of 2, a third deleted, and a tail of 2,048 documents. An earlier
comparison had found the cost of merging nearly flat, but it had neither the sorted segments nor counted the searches.
A real shard has 21 searches for each write, so a microsecond of a search is worth 21 of a write. The `market` profile
has 0.8, and there flushes and merges were a quarter of a write's CPU time.

## Measurements

One JVM for each policy, all running at once on 8 pinned cores of a busy machine. Updates are single, Zipf 0.8, in the
load generator's mix; searches are the buyers' mix. Each cell is the range of the rounds after the first. "Apply" does
not depend on the policy, so it shows the noise.

Three shards of 170,000 listings:

| ratio, deleted, tail | apply, µs | flush and merge, µs an update | search of a shard, µs | leaves |
|---|---|---|---|---|
| 2, 33%, 2,048 | 14-17 | 36-44 | 45-53 | 3.9-4.5 |
| 2, 33%, 512 | 14-15 | 54-57 | 47-49 | 4.4-4.8 |
| 2, 33%, 8,192 | 16-17 | 26-35 | 49-54 | 3.1-3.7 |
| 0.7, 33%, 2,048 | 14-20 | 34-41 | 48-69 | 4.9-5.8 |
| 5, 33%, 2,048 | 14-16 | 54-61 | 42-52 | 3.4-3.5 |
| 2, 15%, 2,048 | 14-15 | 44-55 | 41-48 | 3.7-4.0 |

Eight shards of 20,000 listings, at a busier time:

| ratio, deleted, tail | apply, µs | flush and merge, µs an update | search of a shard, µs |
|---|---|---|---|
| 2, 33%, 2,048 | 36-37 | 52-59 | 53-60 |
| 1, 50%, 2,048 | 36-37 | 43-46 | 57-63 |
| 1, 50%, 4,096 | 35-39 | 33-38 | 53-65 |
| 2, 33%, 8,192 | 34-35 | 35 | 51-58 |
| 1, 50%, 8,192 | 31-36 | 26-28 | 56-57 |

I had expected a smaller tail to help searches, because the tail is neither sorted nor bounded. It did not: it only adds a
small segment.

## Decision

Each copy keeps a moving average of its share of searches, and picks one of three policies.

| searches for each write | ratio, deleted, tail | gain |
|---|---|---|
| under 2 | 1, 50%, 8,192 | flushes and merges take half the time, and searches the same |
| 2 to 8 | 2, 33%, 2,048 | |
| over 8 | 5, 15%, 2,048 | `KernelBenchmark` on 8 full shards, both builds alternating in one thread: 411, 425, 424 and 412 µs for the mix, against 462, 482, 481 and 458. That is 6 µs for each shard, or 130 µs for each write, for an estimated 20 to 30 µs more of merging |

The large tail is not used at a high share of searches, because sixty of them exceed the tails' budget in a heap of 2 GB.

# The slowest 1% near saturation

## Problem

`production` passed steps of 30 s at rates that it could not hold for 5 minutes, and after a restart or a bulk load it failed at much lower ones; see [the first measurement](load-of-0.4.0.md).

## Method

Three data nodes with 4 GB heaps and `--processors 2` shared 5 cores of an AMD EPYC virtual machine, whose other cores were saturated. Each had 50 copies of 170,000 listings, as in the headline measurement.
One generator ran on a sixth core for 38 minutes, and the nodes were restarted on each new build. A script read every thread's CPU time and run-queue wait each second, beside the safepoint log and CPU profiles with timestamps.
The host's speed moved by about 20%, so no two builds were compared in alternation. The figures are those of the named cause, which that noise does not hide. No answer was wrong, and no write was lost.

## Where the time goes

At 4,500 operations/s, the nodes computed for 3.7 to 4.0 of their 5 cores. An fsync took 2.1 ms, and no search read the disk. The typical search took 8 ms and the typical write 20 ms.
Search threads were runnable but waiting for 2 cores' worth of time, and for 4 to 7 in the seconds with a p99 over the bound. So the slowest requests wait for processors, and what matters is what takes those suddenly.

| a write, on both copies | µs | limit, µs | how the limit is counted |
|---|---|---|---|
| data loop: messages, replication, lookup and merging the update | 130 | 15 | four messages that 50 writes share, one decompression and one lookup with 10 cache misses |
| fsyncs | 26 | 10 | 100 a second on each node, at 100 µs |
| parsing and analysis | 19 | 10 | 550 bytes, twice, with warm caches |
| inversion into the shard's tail and the shared one | 53 | 18 | 9 µs for [one warm tail](bulk-load.md), on each copy |
| finding and deleting the old version; snapshots | 48 | 6 | 30 cache misses on each copy |
| flushes and merges of the shared index | 110 | 9 | 1.2 µs for [a merged listing](bulk-merges.md), 3.7 times on each copy |
| flushes, commits and merges of the shards | 45 | 12 | compressing once, and two merges |
| collector, which mostly copies tails | 45 | 0 | |
| total | 476 | 80 | |

That is 38% of all CPU time. No row is over 11% of it, and each is a flat profile.

## Why the last ones were last

| cause | how I knew | change | its own effect |
|---|---|---|---|
| **Every shard was rewritten for a few searches.** One search by routing in 10 s made a member count as searched. Its filter on `id` then became the shard's order, and the first searches after a restart changed that back. | `store-merge` used 0.9 to 1.4 cores on shards that had one file of 71 MB. | A member's own searches count only from one a minute for each 512 documents. An idle member is not flushed or merged as an idle shard is. | `store-merge` fell from up to 1.4 cores to at most 0.2, and to 0 in the 170 s after the next restart. |
| **A merge took the whole budget at once,** although merges need a seventh of it on average. Each of a member's merges was also urgent for a second, and sorting the documents had no pause for 3 s. | Seconds with 0.5 to 0.9 cores of merges had a search p99 of 80 to 245 ms, against 45 to 95 without. | They are charged three times their CPU time until the index has over 10 segments. Sorting, columns and long posting lists check the budget. | The peak of 10 s fell from 0.86 to 0.5 cores. The indexes kept 6 or 7 segments. |
| **All copies committed together,** when the WAL had filled after a start, and so again in each round. | Commits took 0.5 cores for 5 s, with a p99 of 224 and 540 ms. | The copy with the oldest entry commits whenever the WAL has grown by its share. | 0.02 to 0.14 cores in every 5 s. |
| **An unusual subset of a node's shards was searched on their own indexes,** which are not in the block cache. Hedges and lost nodes caused such subsets, because the coordinator divided the shards of two nodes at a random point. | Single seconds had a search p99 of 250 to 350 ms, 9,000 page faults, and 100 ms of `searchOwnIndexes` on each node. | A new subset gets its masks if none has in 250 ms, a segment keeps 8 masks, and the coordinator moves the shards that two nodes share together. | Not separated from the next row. |
| **The collector marked and ran mixed collections without end.** The arrays of merges had lowered G1's adaptive threshold below the live 1.2 GB. | A cycle began every 9 to 17 s, and nearly every pause was a mixed one with the smallest young generation. | A fixed threshold of 55%, and a tenuring threshold of 1. | Pauses fell from 2 to 3% of the time to 1.4 to 2%. Side by side, tenuring 1 paused for 1.18 s of 80, and tenuring 2 for 1.33 s. |
| **A new process faulted its heap in during pauses.** | In the first 30 s, pauses took 4 to 7% of the time, and up to 263 ms. | `-XX:+AlwaysPreTouch` in the launcher from 2 GB on, and in the deployment files. | 1.5 to 4.5%, and up to 118 ms. |
| **The import that would make searches fast was deferred because they were slow.** | After a restart, returning copies took 40 s; after a load, the build stood still for 20 s at a time. | An import is urgent while fewer shards are served than wait. `/_ready` waits up to 10 s for returning copies. | After a kill of all nodes, at half of the capacity, refusals fell from 14,300 in 45 s to 6,800 in 30 s, together with the slower merges. |

Two steps of an import of 20 shards were also slow. Merging the terms of 150 inputs by a linear scan took a quarter of its time, and now uses a heap. The most frequent word had more repeats than the segment has documents,
so its positions were read again for each document, which took 3 s; the buffer now keeps twice as many.

## A rebuild

Five nodes with one core each had 10 copies of 170,000 listings, and one was killed under 1,500 operations/s. Each row is one run of `bin/bench-background rebuild` on a new cluster, and adds its change to those above.

| build | search / write p99 before, ms | during the copies | in the 25 s after them | what else ran |
|---|---|---|---|---|
| the changes above | 27 / 74 | 132 / 283 | 76 / 85 | The new copies were merged and reordered until a search had named them, beside their imports. |
| a copy that arrives is imported when it opens | 27 / 52 | 90 / 93 | 29 / 51 | A quarter of each core reordered members, after the subsets had changed. |
| own searches must last for 40 s | 21 / 36 | 73 / 84 | 25 / 42 | Of the 4 cores, the compilers took 0.5, the copies 0.7 and the imports 0.9. |

The target of 1.3 times is missed. What remains is the work of the rebuild itself, on cores that have no other to spare. A copy is also searched on its unordered own index until its import ends.

## What did not work

- **A low priority for merge threads.** Two processes that used half a core each raised the median search from 8 to 23 ms, and to 16 ms at nice 10 or with `SCHED_IDLE`. Linux weighs sessions before threads (`sched_autogroup`),
  so the result depends on how the nodes were started. A starved thread also delays a safepoint, and cannot raise its priority again.
- **My first threshold for a member's own searches had a memory of 5 s.** A burst of unusual subsets crossed it, and then 25 shards loaded their indexes and flushed their tails at once, which took 1.2 cores for 4 s.
  The memory of a minute removed that, and made the next such burst slower, because nothing was loaded. That led to the fourth row.
  The changing subsets of a rebuild then still crossed it, and reordering took a quarter of each node for 25 s. A burst now has to last for 40 s.
- **A pause goal of 50 ms** gave 33 pauses of 33 ms in place of 57 of 24 ms, a quarter less in total. A search of ten nodes is better served by the short ones. A tenuring threshold of 0 gained nothing.
- **Inverting a member's tail only at its flush** was not built. A search by routing reaches each copy about once a second, and would invert it anyway. The inversion is 2.5% of the CPU time, and the flush would still need most of that.

## What stands in the way

With the merges spread out, p99 follows the utilization: the 10 s windows had a search p99 of 55 to 70 ms at 72 to 78% of the cores, and 150 to 270 ms at 86%. A young pause of 25 ms every 1.7 s on each node is the largest remaining disturbance.
A node promotes 8 kB for each write, mostly arrays that its tails outgrow, so only tails outside the heap would remove it.

After a restart, the compilers use 1.2 to 1.5 of 5 cores for 45 s, and a search costs twice its warm CPU time meanwhile. Half of the capacity is then an overload, whatever the stores do.
After a load, the first build needs an estimated 60 s of one core for 50 copies, and searches cost four times as much until then.

A bulk load did not get faster. Its cost is spread as in [the earlier profile](bulk-load.md): indexing 28%, flushes and commits 31% with Zstandard at 11, the collector 16% and the data loop 10%. Twice the speed still needs replicas that receive segments.
The disk use is unchanged too: the shared index was 1.6 of a node's 5.7 GB, and is the price of its searches.

With a block cache of 130 MB for 950 MB of files, the two runs in [the manual](../../docs/measurements/availability.md#a-small-block-cache) differed by a factor of three. The slower one had 160,000 page faults a second, because an eviction frees a whole section.
An earlier overload run, with a capacity of 4,000, served 9,400 operations/s with a p99 of 1.2 to 2.2 s. A rolling restart at 3,000 operations/s had 410 refusals.

# Background work that yields, and one-time work before the first traffic

## Problem

`production` held 6,000 operations/s with a third of its cores idle, because builds and merges came in bursts; see [the load of 0.4.0](load-of-0.4.0.md).
The CPU budget was a fixed share, which is too much for saturated cores and too little for idle ones. At the first traffic after a load, imports and merges ran beside the compilers, and searches were refused for minutes.

## Method

The host stole 0 to 50% of the cores, in phases of seconds, and its stalls exceeded every effect on a p99. So two variants ran at the same time on neighboring cores, or alternated every second, and each figure has its steal.
**The rate that `production` holds was not measured, and neither was a rebuild.** No run had a wrong answer.

## The signal for yielding

Two processes shared 4 cores. Each had a budget of 0.5 cores, two background threads that always had work, and synthetic requests of 1 ms with Poisson arrivals. The variants alternated, and windows with steal were left out.
A cell has the requests' p99 in ms, in both processes, and the cores of one process's background work.

| signal | requests' share of the cores | no background work | routine: fixed budget | routine: signal | merge: fixed budget | merge: signal |
|---|---|---|---|---|---|---|
| the thread's own run-queue wait | 40% | 6, 6 | 7, 7; 0.17 | 8, 9; 0.27 | 10, 9; 0.49 | 13, 14; 0.66 |
| | 70% | 16, 15 | 15, 14; 0.17 | 15, 19; 0.15 | 37, 60; 0.49 | **91, 121**; 0.62 |
| **the cores' idle time** | 70% | | 10, 9; 0.17 | 17, 15; 0.12 | 18, 15; 0.39 | 14, 13; 0.26 |
| | 70%, another run | 13, 11 | 11, 12; 0.17 | 17, 16; 0.12 | 22, 22; 0.45 | 42, 29; 0.26 |
| | 80% | 11, 9 | 12, 15; 0.17 | 25, 14; 0.11 | | 23, 22; 0.24 |
| | 80%, another run | 14, 13 | 12, 13; 0.17 | 12, 15; 0.10 | 39, 62; 0.43 | 24, 22; 0.25 |

A third of the cores was stolen in the runs of the idle time, so each of their cells has only one or two windows, and its cores are of all windows. They show that the work leaves busy cores,
and a lower p99 only beside a merge at 80%. Beside routine work, the p99 was up to 6 ms higher, and once 13 ms, for a reason that I did not find. The use of idle cores is shown only by `BackgroundBudgetTest`.

**The run-queue wait failed.** I charged a third of the CPU time plus four times the wait. Linux wakes threads on a busy core also while others are idle, so the wait was high at 40%.
And under saturation most slices still ran without a wait, so a merge took more than before. Commit a9e586a5 has that version.

**The idle time was chosen.** `/proc/stat` has it for the cores on which the process may run, whichever process or hypervisor takes them. A container's quota does not show there, so the process's own CPU time counts too.
Each 100 ms, the allowance becomes what the work has used, plus half of the idle time beyond a sixth. It starts from the use and not from the previous allowance, so a new merge does not inherit a high one.
The deferral during slow searches is removed: it took seconds to react, and also slowed work beside idle cores.

Within those 100 ms, a thread parks every 2 ms. `Thread.yield` would not pass the core to another session's thread under `sched_autogroup`. Urgent work does not park.
I first let it, and each thread of an overloaded node's import got 0.27 cores, against 0.37 for the one thread of 0.4.0 in another run.
Flushes and commits are now paced too. Sorts, columns and term counts have yield points. Writing the postings of one frequent term, and opening a large file, still run for 100 ms or more without one.

## The first traffic after a load

| option | verdict |
|---|---|
| Keep the shared index during the load | Not built. Its flushes and merges cost about 50 µs a document, against 9 for one import. |
| **Import 2 s after the writes stop** | Chosen. The shards then skip their idle merges. An index that nobody searches costs one import, and a third more disk for an hour. |
| Import without an order, and reorder after the first searches | Not built: that is two imports, and slow searches until the second. |
| **Guess the order: the keywords that repeat, and the points** | Chosen. For the benchmark's listings, the searches later selected the same five fields. The rewrite that showed this took 1.5 CPU s for 250,000 listings, so a node now first compares the fields. |

Two clusters of two nodes with one core each ran at the same time. Each loaded 50 shards, idled for 5 to 10 s, and then got `wide`. The new build had this lane's changes only, with the first signal.

| listings of a node; rate | stolen cores of 2 | refused, 0.4.0's code | refused, new |
|---|---|---|---|
| 250,000; 900/s for 60 s | 0.1 to 0.6 | 7,803 | 4,302 |
| 250,000; 700/s, the first 20 s | 0 | 1,177 | 0 |
| the same run, the next 20 s | 0.2 to 0.7 | 168 | 0 |
| 150,000; 800/s for 45 s | 0.1 to 0.7 | 7,083 | 4,094 |
| the same, on swapped cores | 0.2 to 0.6 | 5,119 | 3,771 |

Without idle time, the import still runs under the traffic. Two nodes with 6.8 million listings each shared 4 cores, of which up to 1.7 were stolen, and started without a shared index at 1,900 operations/s, which later rose.
The import took 9 µs a listing. It ended after 190 s with the old code, and after 140 s with two threads a node, in separate runs. Most searches were refused until then.
In both, it began only after 20 s: a node that refuses searches serves too few to outweigh its writes. The first build now counts an eighth of its costs. The last form of that rule was not measured.

## Why searches were slower after a build

In a profile of the second after an import's file began to serve, the searches spent 110 ms on one-time work, and about 30 ms in each of the next ten. Half was counting the frequent terms by shard.
The rest was applying the deletions since the merge began, under a lock, and finding runs and bitmaps. The optimizing compiler also ran again for several seconds.
The merging thread now does that work before it publishes the file, and repeats most deletions outside the state's monitor. I did not profile again.

A copy that arrived also repeated up to 1,024 searches, for up to 1 s, to load blocks that were then loaded whole. It now does so only if its index is not in the block cache. That was found by reading, and not measured.

## The amount

A write was written into 6.2 shared segments within 200 s, at 8.4 µs each. The profile of a merge is flat, with no method over 7%. An import merged the terms of an ID field only to reject it as a sort key, for 5% of its time, which it now skips.
The table is a model of updates with a Zipf exponent of 0.8: the times that each is written, and the files.

| size ratio | 8.5 million listings | 150,000 |
|---|---|---|
| 3 | 9.5; 4.0 | 4.7; 2.4 |
| **1.5, and 3 in flushes** | 7.9; 4.7 | 4.6; 2.5 |
| 1.5 | 7.4; 4.8 | 4.2; 2.7 |
| 1.1 | 6.6; 5.2 | 3.9; 2.8 |
| 0.7 | 6.3; 5.9 | 3.8; 3.1 |

At half a search for each write of a copy, and an estimated 15 µs for a file, one file costs as much as one rewrite. So no policy gains over a seventh, and the chosen one was not measured on a cluster. The limit of 21 µs needs updates that do not rewrite a document's postings.

## What stands in the way

**The compilers.** With the index built, they take 0.3 to 0.4 of each node's core for the first 30 s of traffic, and the requests cost 1.3 to 1.5 times their warm time. No option helped, beside an unchanged cluster at the same time:

| options | refused, with and without them |
|---|---|
| `Tier3DelayOn=0` and `Tier3DelayOff=0`, to profile few methods at a time | 2,638 and 1,986; 5,105 and 4,112; and 1,329 and 2,446 in a run that began 6 s apart |
| thresholds of C2 at a fifth to a third, and no timeout of queued methods, so that it compiles in the idle time after a load | 1,576 and 1,477, after 30 s of idle time |

On one core, a warm-up of 25 s served 700 operations, too few to make a method hot. Its profile is flat: a third is compilation, and 4% class loading. A restart of all nodes has no idle time, and is unchanged.

# CPU of a single-document write

[Batches of requests](request-batches.md) have since replaced the pacing that this entry describes.

## Problem

The goal was about 100 µs for an update with one replica. With the tail segment, the data nodes spent
730 to 810 µs at 3,000 writes/s, and 1,560 µs at 450 writes/s (150 a node, as at full scale). A profile
showed little computation: half of the data loop was system calls, mostly waking other threads, and each
write caused 9 to 10 context switches. On this virtual machine an fsync costs about 230 µs of CPU.

All figures: three data nodes on a shared, busy 32-core machine; thread CPU from `schedstat`, JIT threads
excluded, divided by the writes; three alternating runs.

## Options

| change | writes/s | without | with |
|---|---|---|---|
| Pacing at 5 ms | 3,000 | 858, 787, 765 | 608, 531, 476 |
| Pacing at 10 ms | 3,000 | 858, 787, 765 | 496, 407, 438 |
| Pacing at 10 ms with the probe (chosen) | 3,000 | 745, 673, 521 | 481, 407, 448 |
| The same | 450 | 1,470, 1,473, 1,380 | 1,208, 1,233, 1,248 |
| Lookups on the loop, unpaced | 3,000 | 830, 696, 594 | 745, 673, 521 |
| Lookups on the loop, paced (chosen) | 3,000 | 488, 410, 453 | 481, 407, 448 |
| The same | 450 | 1,243, 1,262, 1,315 | 1,208, 1,233, 1,248 |
| `O_DIRECT` for the WAL, one 4 KiB write and sync | 300 | 257, 296, 226 | 268, 268, 248 |
| `O_DIRECT` and `O_DSYNC` | 300 | 257, 296, 226 | 284, 209, 260 |

Pacing starts all small writes of a node together. The replica's fsync waits for the same interval, and
commit notices ride on the batch's frames. At 3,000 writes/s, the sync threads fall from 90 to 150 µs to
30 µs. It costs about 10 ms of median latency, out of a bound of 100 ms at p99.

I expected more from lookups on the loop, which save two hand-offs: pacing had already amortized them.
They stayed in 0.1.0, and are gone now, because a lookup can read the disk. Direct I/O
gained nothing and was dropped.

## Not throttling sequential clients

A fixed interval limits 8 clients that wait for each answer to about 600 writes/s.

- First attempt: an interval of 0.5 ms for each concurrent write. It never engaged at 150 writes/s a
  node (1,640 µs without, 1,725 with), and a steeper slope would throttle small pools of clients.
- Considered: pacing only under CPU pressure. The JVM's load figure does not follow CPU affinity.
- Chosen: every 2 s, a probe of 150 ms at half the interval. If the arrival rate follows the delay, the
  clients are sequential and pacing stays off. Eight such clients got 4,510, 3,419 and 3,886 writes/s
  with pacing disabled, and 3,017, 3,664 and 3,945 with it enabled.
- Changed when the two fsyncs began to run in series: an unpaced write then took about 4.7 ms in the
  simulation, so a probe at 5 ms no longer slowed sequential clients, and pacing turned on in every
  second cycle. 13 of 16 seeds kept less than 85% of their throughput. While pacing is off, the probe
  now uses the full interval, and 20 of 20 seeds pass.

## What was left in 0.1.0

The goal is missed: 330 µs at 8,000 writes/s. Of that, 107 µs is indexing, flushing and merging on two
copies, and 177 µs is the data loop, whose profile is flat: the HTTP response 13%, waiting and waking
11%, sending frames 11%, encoding and decoding 12%, resolving 6%. The next step would be to pace the
coordinator's forwarding too, an estimated 25 µs.

## The second attempt: a third of 0.1.0's cost

The target was missed by far. Release 0.1.0 and the new build ran at the same time on the same 4 cores of a saturated machine, each with two
nodes, under `wulan bench --mix 1:0:0`. Cells are µs of CPU for each write in consecutive samples of 10 s, without the compiler.
The new build also has the new store, and HTTP on a loop of its own.

| profile | writes/s | 0.1.0 | new |
|---|---|---|---|
| `market` | 2,500 | 448, 405, 416 | 387, 397, 384 |
| `market` | 300 | 1,281, 1,261 | 1,430, 1,448 |
| `unique` | 4,000 | 373, 331, 328 | 298, 300, 335 |
| `large`, 250 listings a shard | 150 | 6,386, 6,547, 7,149 | 4,412, 4,369, 4,748 |

| threads, `market` | 2,500/s: 0.1.0 | new | 300/s: 0.1.0 | new |
|---|---|---|---|---|
| loops | 170 | 191 | 787 | 847 |
| resolving (on the loop in 0.1.0) and indexing | 76 | 109 | 154 | 298 |
| fsync | 33 | 32 | 256 | 217 |
| flush, merge and commit | 112 | 24 | 8 | 1 |

### The floor

The same code costs 285 µs at 12,000 writes/s and 2,100 µs at 600 on four nodes, and every frame of the profile grows by about the same factor.
So the cost is cold caches after each wake-up, and not computation. With the unit costs of this machine (a sleep and wake-up 33 µs, a
packet 7 µs, an fsync 250 µs):

| for each write | 1,250 a second on a node | 150 a second |
|---|---|---|
| parsing, indexing twice, flushing and merging, with warm caches | 40 | 40 |
| packets | 10 | 35 |
| fsyncs | 20 | 170 |
| context switches: 1.4 and 11 | 46 | 360 |
| floor of this design | about 120 | about 600 |

At the rate of a node at full count, the floor of the design is above a third of 0.1.0's cost. Fewer wake-ups are the only large lever.

### Each change by itself

| change | effect |
|---|---|
| An update validates only its partial document | Validation fell from 8.8 µs at 4,000 writes/s to 2.5 at 12,000; the rates explain about half of that. |
| No walk for the cost estimate of a short source | 8 µs at 4,000 writes/s, and now absent from the profile |
| Batches start on a fixed grid, and replicas wait for the batch's fsync | Before, a replica's timer and the next batch raced: about 155 fsyncs a second on a node. In the simulator there are now 118, including checkpoints. The fsync threads of the table above gained 15% at 300 writes/s, and nothing at 2,500. |
| The WAL reuses its buffer, and takes a record without a copy | Removes what were 3.5 of the 69 KB that a write allocated; not measured again. Flushes and merges were 30 KB, and indexing 17. |
| Strings and request bodies are scanned eight bytes at a time | On `large` those loops were about 300 of 3,400 µs; not profiled again. |
| No lookup runs on the data loop | A loss: about 40 µs at 300 writes/s for the hand-off, beside its wake-up of the loop. A read from the disk must not stall replication. |
| A request with 8 items for a node is not paced | See below. |

Intervals, switched in one running cluster of four nodes. The first two rows are single-document writes on `wide`; the others are bulk
requests of 50 on 100 shards, at 4,000 writes/s.

| | no pacing | 4 or 5 ms | 10 ms | 20 ms |
|---|---|---|---|---|
| µs at 600 writes/s | 1,630, 1,653 | 1,703 | 1,477, 1,406 | 1,211, 1,221 |
| µs at 6,000 writes/s | 538, 563 | 510 | 385, 448, 410 | 366, 387, 357 |
| bulk: µs | 458, 413 | 416, 452 | 454, 419, 396 | |
| bulk: p50, ms | 18, 9 | 24, 15 | 27, 26, 23 | |

Pacing saved bulk requests almost nothing, and cost them about 12 ms. At 200 requests a second on two nodes, not pacing them costs 10 µs
for each write in the fsync threads. An interval of 20 ms saves 13%, but adds up to 20 ms to a p99 that already sets the limit.

### Not built

- **Encoding an operation once for both WALs and the wire.** The three encodings and one decoding together are under 5 µs of 285.
- **Intervals that are aligned across the cluster**, which would allow 20 ms at today's latency. It needs clocks within 2 ms, for those 13%.
- **Coordinating writes on the HTTP loop.** It would save two of a write's wake-ups at low rates, and is the next step.

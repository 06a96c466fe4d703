# CPU of a single-document write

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
They stay for gets and unpaced writes, and return to the pool whenever lookups are slow. Direct I/O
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

## What is left

The goal is missed: 330 µs at 8,000 writes/s. Of that, 107 µs is indexing, flushing and merging on two
copies, and 177 µs is the data loop, whose profile is flat: the HTTP response 13%, waiting and waking
11%, sending frames 11%, encoding and decoding 12%, resolving 6%. The next step would be to pace the
coordinator's forwarding too, an estimated 25 µs.

# The recovery throttle

The [background budget](background-budget.md) has replaced this throttle, its tests and its figures in `docs/internals/replication.md`.

## Problem

Rebuilding a lost node should keep search p99 within 1.1 times its value, while moving twice the bytes
of OpenSearch's default throttle. The final setup and figures are in `docs/internals/replication.md`. The first two
controllers ran on four half-busy machines with 2 cores, for 24 s after raising the replica count of an
index that was not searched. Rates are for the whole cluster.

## First controller

It watched the time that a shard search spent on the node, kept a moving mean and deviation as the
baseline, and copied 512 KB chunks. Search p99 without recovery was 21 to 40 ms.

| throttle | MB/s | search p99 |
|---|---|---|
| none | 120, 130 | 2,867 and 1,868 ms, with 429s; 19 partial searches in the second run |
| fixed 40 MB/s | 64 | 336 ms |
| feedback | 92 | 3,228 ms, with 429s |

Feedback raised its limit to 320 MB/s while clients waited for seconds. I saw two likely causes and did
not separate them. The tunnel between the machines was the busiest shared resource, and time spent on
the node does not include it. And the run followed an overload, which inflates a mean and its deviation.

On one busy machine the same controller erred the other way: three recoveries of 820 MB took 19, 39 and
6 s, against 14 s fixed and 1 to 3 s unthrottled, because it backed off for other processes' noise.

## Second controller

It also samples each request that the node sends as a coordinator, network included. The baseline is the
median of 16 windows, the decrease follows the size of the slowdown, and chunks are 128 KB. The nodes
were restarted with a pretouched heap and a newer build, so no single change's gain is known.

| throttle | MB/s | search p99 | p99 just before |
|---|---|---|---|
| none | 179 | 118 ms | 15 ms |
| fixed 40 MB/s | 69, 71 | 66, 47 ms | 26, 18 ms |
| feedback | 28, 23, 42 | 27, 37, 40 ms | 18, 20, 20 ms |

The fixed and unthrottled runs do not use the controller, so their improvement probably comes from the
smaller chunks.

## What a recovered byte costs

Without searches, a 4-core node that sent and received 50 MB/s each way used about 1.4 cores, under half
of that in the JVM. Over a quarter of the JVM's share was asking for the free memory, which parses cgroup
files, once for each chunk. The changes were measured cumulatively on one busy machine: two nodes, 1 GB
at 150 MiB/s through the page cache, two runs each, CPU of both nodes without JIT compilation.

| change | CPU s/GB | of which on the data loop | young collections in 4 GB |
|---|---|---|---|
| start | 11.3, 11.4 | 4.2, 4.2 | 58 |
| sample free memory once a second | 8.3, 7.5 | 4.6, 4.4 | 48 |
| sockets and codec on their own thread | 8.4, 7.8 | 1.9, 1.8 | 44 |
| 256 KiB chunks instead of 128 | 7.1, 6.6 | 1.2, 1.2 | 42 |
| reuse the encode and receive buffers; own pool; sync every 1 MiB | 5.8, 5.9 | 1.0, 1.1 | 23 |

I expected copies through the heap to dominate, but system calls and thread wake-ups did. The gains of the
low thread priority and of warming a new copy are not known: the run without warming was lost to the leak
in `recovery-page-cache.md`. No run compared the old and the new path under searches.

## Third controller (chosen)

The second one cut its rate by 15 to 50% for each slow window and raised it by 10% for each good one, so
noise alone could hold it down. The third integrates the share of slow searches against the same share in
the baseline, starts at 80 MiB/s, and has a floor of 16. Losing one of five nodes with 60 copies:

| build | heap | throttle | MB/s | search p99 before / during / after recovery |
|---|---|---|---|---|
| no pauses, leaking | 4 GB | fixed 80 MiB/s | 155 | 27 / 63 / 57 ms |
| no pauses, leaking | 4 GB | feedback | 36 | 27 / 61 ms |
| no pauses, leaking | 8 GB | feedback | 43 | 26 / 38 ms |
| pauses | 8 GB | feedback | 44, 42 | 36 / 47 and 37 / 45 ms |

With the 4 GB heap, p99 stayed high after the recovery, and throttling bought nothing. A profile showed
searches decoding whole columns again: 75 copies a node probably overflowed the segment caches. Hence the
pauses, which keep the baseline current. In `RecoveryThrottleTest` they keep the rate higher while latency
rises for another reason. On the machines they did not raise the rate. The ratio fell from 1.5 to 1.2 and
1.3, but the leak was fixed in the same step and the baseline was higher, so that is not shown to be their gain.

## What is missed

All three targets. Here the tail is 1.2 to 1.3 times its value already at about 43 MB/s, and 2.3 to 3.2
times at around twice OpenSearch's rate, so no controller can meet both. At 150 MB/s a node's CPU use
doubled from about 1.1 to 2.2 of its 4 virtual cores. The copy threads took 0.22 of that; the rest was the
tunnel, the kernel, JIT compilation and slower searches. Five nodes are also a harder case than 400: every
survivor is a source and a target, and gains a quarter more data than its caches held.

Not tried: a floor of 48 MiB/s, so that the default is never slower than OpenSearch's; `sendfile`; and
reading a search's hits from disk concurrently.

## Fourth controller, after the transfer became cheap

See `file-transfer.md` for the cost of a byte. The controller now starts at 128 MiB/s, has a floor of 48, watches writes too, and
pauses only while latency holds it down. The debt of the token bucket is in bytes and not in time, so a changed limit applies at once.

One limit that took the smaller of two factors, for searches and for writes, sank under noise: in `RateControllerTest` it ended at
74 MB/s where it should stay above 134. The lesser signal capped every rise and no fall. Each signal now has its own limit.

On five machines with one production index (the setup is in `docs/internals/replication.md`), the rebuild took 37.5 and 42 s instead of 194 s, but
search p99 was 2.8 and 5 times its value. The throttle went to its floor within seconds, and that did not help, because the recovery's own
threads used only about 0.1 of a node's 4 cores. One node at a time was saturated, while others had 1.5 cores of work.

I first suspected cold blocks and bursts on the network. Neither explains why the saturated node changed during the rebuild, and the choice of copies does:
while a shard has one copy, every search picks that copy's node first, and the first pick served all of its shards. In `DegradedSearchTest` that
is 40% of all shard searches before the rebuild and 50% near its end. `ShardCover` now divides shared shards among the nodes that a search
asks anyway, which lowers it to at most 35%. Doing that in a healthy cluster too raised the hottest of five nodes by 15% in
`NodeReplacementTest`, so it applies only while the first pick has no choice. JIT compilation also rose by 0.2 to 0.4 cores a node for the first 20 s.

## A budget and a deadline replace the controller (chosen)

On a shard of 24.6 GB, the fourth controller with a floor of 8 MiB/s took 343 s, mostly at 30 to 70 MB/s, although search p99 was 2.9 ms at 40 to 60 MB/s
and 3.7 ms at 144 to 256, against 3.0 to 5.2 without a copy. On copies of 1.6 GB, feedback took 23 and 47 s at a p99 of 17.8 ms, and a fixed 110 MiB/s took 15 to 17 s
at 16.5 ms. The deadline needs 105 MB/s as a floor, so feedback could only have chosen a surplus that no target needs. I removed it, and did not build a
fifth controller. The only signal left is whether the node has traffic at all, so another node's latency cannot slow a stream. See `background-budget.md`.

One more comparison was meant to be at half of capacity, but the five nodes were still compiling and refused 7 to 11% of the operations before the loss. There, 40
copies took 21 s with feedback and 15 s with the budget, at a search p99 of 618 and 659 ms, against 627 and 705 just before. So feedback bought nothing under overload either.

Without stalls, a stream under the budget moved 111 to 123 MB/s. It fell to 33 to 64 while other programs loaded the machine. Only a deadline makes up for that.

## Why five nodes are slow

CPU time of each thread, summed over four surviving nodes of 2 cores, at 1,000 operations/s of `production`:

| cores | before the copies | during them |
|---|---|---|
| searches | 1.3 to 1.5 | 1.3 to 1.4 |
| the C2 compiler | 0.1 to 0.5 | 1.4 to 2.7 |
| `copy` threads, which also open and warm the stores | 0 | 0.5 to 1.4 |
| data loops | 0.2 | 0.35 to 0.5 |

I had expected cold copies or one hot node. But searches cost no more, and all nodes were nearly saturated at once, mostly by the compiler. In a second run on a busy machine,
C2 code was deoptimized 369 times in the first 21 s of the rebuild and 134 times in the 21 s before. The new sites were type checks in Netty's buffers and channels, `java.nio.Buffer`
and the replication group: a first file copy passes new types through the code of every request.

The commit "Copy a shard's files during the warm-up" runs three file copies inside the warm-up. Its only run was the overloaded one above, in which the compiler was busy
throughout (31 against 34 CPU s), so it showed no gain, and it takes time from a warm-up of 10 s. A later commit reverts it. It is the first thing to measure on settled nodes.
A low priority for the compiler has already failed; see `runtime-tuning.md`.

## The backlog of a new copy

At the moment that a 5 GB copy became active, writes waited 2 s and search p99 rose from 11 to 80 ms. A copy could join with 20,000 unapplied operations. It was added once it had
applied those, but a second backlog had formed meanwhile. Its first search waits for that backlog, and from then on so does every write. A copy now starts to join only when it is within
32 operations or two ticks of the commit point. The backpressure of recoveries already halves the writes if it would never get there. That target had also never served a search, so
part of its slow searches was probably a cold JVM.

# Batches of requests, aligned across the cluster

**Problem.** An operation costs about five times as much on a node with 212 operations a second as on a busy one, because each of its ten wake-ups finds cold caches. [Delays at single hops](write-path-wake-ups.md) had gained 3 to 15%,
and each adds its own latency: with a poll every 10 ms, a write waits five times, and a stage still runs for only 1.5 writes.

**Design.** A request waits once, at the HTTP port, until a multiple of the interval on the wall clock. All coordinators then send together, so every later stage on every node gets a whole interval's work.
This replaces the pacing of writes and the delayed fsyncs; `RequestPacer` keeps their probe for clients that wait for each response. While it paces, the `data` and `client` loops wake only at ticks of 3 ms, and run up to 16 [detached tasks](detached-tasks.md) in a row.

## Each part

Eight data nodes on 12 cores served `wide` (3 x 80 shards of 500 listings, mix 12:5:0) at 212 operations a second each. A prototype without the probe changed its variant every 1.4 s in random order, 18 times.
The host stole either almost nothing or about two thirds of the cores, in phases of seconds, and stolen time inflates the threads' CPU time. So the windows are in two classes.
The cells are µs an operation in the loops and the pools of requests. The other threads took 200 to 250 µs more.

| variant | every window with at most 0.1 cores stolen | mean of those with at least 7 | search p50 / p99 of all windows, ms | write |
|---|---|---|---|---|
| before: writes paced at 10 ms | 1,223; 1,407; 1,417 | 1,908 | 77 / 264 | 125 / 304 |
| batches of 20 ms | 1,244 | 1,946 | 78 / 281 | 132 / 313 |
| and detached tasks in a row | 1,147 | 1,918 | 75 / 223 | 121 / 289 |
| and ticks of 2.5 ms | 1,117; 1,167 | 1,890 | 40 / 125 | 89 / 181 |
| the same with ticks of 5 ms | 958; 1,057; 1,126; 1,142 | 1,797 | 47 / 158 | 101 / 217 |
| batches of 40 ms, tasks in a row | 936; 1,000; 1,113 | 1,864 | 89 / 274 | 131 / 305 |
| and ticks of 5 ms | 981 | 1,723 | 72 / 226 | 132 / 264 |

The quiet windows are few: they show a gain of about 11% for batches of 20 ms, 15% with ticks, and 25% at 40 ms, and do not resolve the tasks in a row. On starved cores, batches save at most 10%, but ticks halve a search's latency.
The probable reason is that a sleeping virtual processor waits for the host after each wake-up by another thread. The first default, 30 ms with ticks of 3 ms, lay between the rows.

## The built version

Two clusters ran at the same time, each with its generator on 4 cores of its own.

Four nodes at 212 operations a second each ran fd332684 beside the main branch at 075b8126, which also has other speed work. Half of the cores were stolen, and the nodes were still compiling, so this shows only that the batches do no harm there.
In eight windows of 8 s, the old code took 1,696 to 1,871 µs an operation and the new one 1,379 to 1,812, less in seven. Time slices fell from 5.3 to 4.8. The p99s (about 290 ms for searches and 360 for writes) and the packets (2.2) were the same.
The one and two seconds without stolen time had 1,450 and 1,086 µs, a search p50 of 2 and 23 ms, and a write p50 of 14 and 35 ms. Twenty nodes were not measured.

With `production-small` (30,000 listings a shard) on two nodes at 7,000 operations a second, the clusters swapped the setting six times. A node has 1,170 requests a second there, so the interval is 7.5 ms. Latencies are medians of each second's p50 and p99.

| | µs an operation; of the two loops | time slices | search, ms | write, ms |
|---|---|---|---|---|
| 22 s without stolen time: no batches | 320; 170 | 0.91 | 4 / 23 | 14 / 30 |
| the same: batches | 300; 135 | 0.75 | 9 / 24 | 24 / 44 |
| all 48 s, partly saturated: no batches | 310; 122 | 0.68 | 20 / 393 | 47 / 199 |
| the same: batches | 306; 107 | 0.61 | 30 / 150 | 62 / 183 |

## The interval, on 80 nodes

Eighty warm nodes on ten machines with a tunnel served 17,000 operations a second, and the setting changed every 20 s, twice in this order. The hosts stole 8 to 9.5 of the 80 cores in every window.

| interval | JVM ms an operation, without C2 | busy cores, with the tunnel and without C2 | time slices | search p50 / p99, ms | write |
|---|---|---|---|---|---|
| 30 ms | 1.65; 1.65 | 37.6; 37.2 | 9.3; 8.8 | 36 / 97; 37 / 99 | 53 / 133; 55 / 143 |
| 0 | 1.82; 1.83 | 42.9; 43.2 | 13.3; 13.4 | 16 / 78; 16 / 75 | 26 / 109; 25 / 105 |
| **10 ms** | 1.66; 1.72 | 39.3; 40.5 | 10.3; 10.3 | 22 / 69; 23 / 78 | 35 / 103; 35 / 117 |

An interval of 10 ms saves 7% of the cores at the same p99. Tripling it saves 6% more, and costs a quarter of the bound. So the default is 10 ms. The first version also halved the interval twice on busy nodes; from 10 ms that would have made their fsyncs more frequent than in 0.4.0, so it is gone.

## Costs

- The median latency of a node with 80 to 400 requests a second rises by 6 to 10 ms, and by about 20 ms with an interval of 30 ms.
- A sequential client on a loaded cluster skips the batch, but its messages wait for the ticks. Beside the load of the last table it got 72 to 98 gets a second, against 157 to 571 without batches.
- A primary whose coordinators each have under 80 requests a second no longer batches its fsyncs beyond group commit.
- The simulator has no HTTP port, so it runs neither batches nor ticks.

## What failed

- **I believed in a gain of 40% for ten minutes.** One variant was the best in three rounds of a fixed order, because the host's quiet phases had the period of a round.
- **The first test for a sequential connection,** a gap of 2 ms, could not pass while the loop read only every 3 ms.
- **One failed probe ended the pacing.** A pause of 70 ms shifts enough arrivals into a probe for that, so it takes two.
- **Huge pages for the metaspace and the C heap,** collapsed from outside on every second node: the ratio of the two halves' CPU time was 1.017 before, 0.995 with them, and 0.996 once all nodes had them. The heap and the code cache already have them.

## What stands in the way

- **The latency bound limits a batch to about six requests,** which are spread over the stages of searches, primaries and replicas. Their data is cold whatever the batch, and the profile stays flat: interface dispatch has 2.3%, and no Java method over 0.6%.
- **A write's fsyncs.** The sync threads take 120 to 160 µs an operation, at four time slices for each fsync. That is no less than with the pacing of writes, because a batch needs at least two.
- **Periodic work is about a tenth, in small parts,** and none was changed. In the profile of a paced node: the standby threads of the two loops 2%, the ticks of the copies 1.5%, the control loop with leases and heartbeats 1.4%, and the disk's usage 0.4%.
  The heap monitor takes 50 to 60 µs an operation, and 16 with an interval of 50 ms. But its first report must precede a hedge after 50 ms, so its interval stays.
- HTTP decoding, parsing and rendering have about 1%, 2% and 1.5%, and the response's system call 1.5%.

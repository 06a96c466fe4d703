# Where the time goes at the full count

## Before the last round of speed work (e899f91d)

Three masters and 400 data nodes ran on 50 shared virtual machines of 8 cores, with default options, in one run. The 120 indices had 24,000 copies and 102 million listings of 0.55 KB,
which is ten times the previous run and 5% of the 2 billion of the real site. Six generators sent `wide` (Zipf over indices, 12 updates to 5 searches) to all data nodes in turn.
Packets pass through a user-space tunnel on the same cores. *Stolen* cores are those that the host gave to other tenants while a core had work.

Finish times are seconds from the phase's start until 50%, 90% and all of the machines had finished. Latencies are p50 / p99 in ms. Cores are of 400, from `/proc/stat` and each thread's `schedstat`;
*other* is the time outside the JVMs, which is nearly all the tunnel, and *runnable* is the mean number of JVM threads that waited for a core.

| phase | took | limit, and how it is counted | 50%, 90%, last; or search and write latency | cores: JVMs, other, disk wait, stolen, idle; runnable | why the last were last |
|---|---|---|---|---|---|
| start and join | 38 s | 5 s, a start without the warm-up | 36, 37, 38 | 311, 62, 0, 5, 22; 1,900. Compilers take 104 | No tail: the warm-up ends at its timeout of 30 s everywhere. |
| create 120 indices | 25 s, of which 16 s until the first copy existed | 2 s: the allocator's 1 s, and 60 directories a node | 22, 26, 40 (samples were missing for the last) | about 60 busy, 1, 18, 326; 86 | Waiting for others: the generators' start, and 690 competing requests at the master. |
| bulk load | 143 s, 714,000 listings/s | 24 s: the 9,600 core-seconds of indexing and flushing on 400 cores | all at 143 | 189, 36, 8, 32, 134; 336. Disks wrote 2.8 GB/s | Waiting for others: 288 bulks are in flight, and each waits for the slowest of 20 nodes. |
| first traffic, 20,000/s | 90 s with 100,600 refusals | 16 s: 16 s of compilation a node in that time, on its one core | compilers under 0.4 cores after 95, 145, 275 | first 30 s: 306, 52, 1, 22, 19; 1,700. Compilers 107, shared indexes 39, merges 24 | Slower machines (2.4 to 2.7 cores stolen), and nodes that received moved copies. |
| 8,000/s | | p99 79 ms: three random pings in a row, as a write needs | 17 / 122, 18 / 157 | 51, 31, 4, 57, 259; 25 | Slower machines: five had 3.9 to 4.7 cores stolen, while using 1.6. |
| 15,000/s | | p99 167 ms | 16 / 272, 19 / 344 | | the same |
| 30,000/s | | p99 243 ms | 22 / 332, 29 / 508 | 119, 57, 7, 43, 174; 113 | The same: a ping of the worst machine took 41 / 499 ms, and of the best 2 / 99. |
| **85,000/s**, the peak | 2.6 ms of JVM time an operation; 6.6% refused | 124 cores, against 298: see below | 371 / 3,801, 124 / 2,261 | 225, 73, 4, 28, 70; 830 | Saturation: the median machine had 6.1 cores busy. The refusals were of the busiest indices. |
| the peak with the advised replicas | 2.7 ms; 3.6% refused | | 426 / 5,767, 252 / 4,784 | 228, 73, 4, 36, 57; 1,004 | Saturation, now of all machines, and one with 3.5 cores stolen. |
| a silent machine at 15,000/s | green after 78 s; no failure; slowest write 1.4 s | 63 s: the delay of 60 s, and 333 MB to the busiest target | 63, 68, 78, of 13 targets | 91, 39, 6, 61, 202; 94 | A slower machine, with 2.8 cores stolen. |

**The peak's limit** is 910,000 messages a second at a fan-out of 10. They need 1.3 million packets at the tunnel's measured 48 µs (62 cores) and about 10 µs of system calls each (9).
The 250,000 searches of a group need at most the kernel's 146 µs for full shards (37), and the updates the bulk load's 0.26 ms (16).

**Inside a request,** from 30 profiled searches and 30 writes a second, in ms:

| | total | client and HTTP | admission | slowest node's round trip | its queue | its search | median round trip | fetch round | nodes asked |
|---|---|---|---|---|---|---|---|---|---|
| typical search, 30,000/s | 19 | 5 | 0 | 12.5 | 0.7 | 0.6 | 4.9 | 1.6 | 9.0 |
| slowest 2% | 369 | 124 | 11 | 169 | 1.2 | 13 | 82 | 39 | 10.6 |
| typical search, peak with advised replicas | 434 | 63 | 11 | 274 | 31 | 29 | 61 | 19 | 13.8 |
| slowest 2% | 4,876 | 1,020 | 239 | 1,855 | 23 | 65 | 319 | 546 | 24.2 |

An fsync took 1.2 ms on average at 30,000/s and 2.8 ms at the peak, and a replica's confirmation 14 and 111 ms. Collections paused a node for 0.25% and 3.75% of the time, at the peak for 52 / 298 ms, twice in 4 s.
Of 1,000 retransmissions a second at 30,000/s, all were spurious: the tunnel delays packets and loses almost none.

### Conclusions

1. **Below the peak, the tail is the slowest machines, and mostly outside the JVMs.** At 30,000/s, the probes that touched none of the 12 worst machines had p99s of 39 and 49 ms; without the 6 worst, 111 and 67 ms; and all probes 336 and 287 ms.
   The worst machines change within minutes. A search can avoid them, except as its coordinator. A write cannot, and three pings alone have a p99 of 79 ms at 8,000/s. **No rate held the bound.**
2. **At the peak, the machines are busy,** so each must get less to do. Searches take about 135 cores, 0.43 ms for each node request, of which the engine is a third. The profile is flat: the kernel has 25%, `java.util` 7%, interface dispatch 4%, and no method over 1.1%.
3. **Congestion raises the fan-out,** from 9 to 14, because avoiding or hedging one node of a row asks all ten columns. That feeds the congestion.
4. **A search moves 26 to 30 KB between nodes** for a page of 11 KB, and an operation sends 16 to 18 packets.
5. **First traffic competes with one-time work:** compilers, the shared indexes and merges take 170 cores for the first 30 s.

Four generators checked 16.6 million operations and read back 6.5 million listings, all right. The other two ran out of file descriptors, which made their connection pools mix up 33 responses, and never finished.

## Release 0.4.0 (87bcc472)

The method is the same, on other machines, with 72 million listings (3.6% of the real site) and twelve generators. The data was on a loop device that can lose unsynced writes, which is smaller and made an fsync slower.
So the two tables are not a controlled comparison; [the alternating run](exact-covers.md#result) is. [Another entry](../measurements/full-count-of-0.4.0.md) has the fault rows. *Ready* means that clients followed `/_ready`.

| phase | took | limit | 50%, 90%, last; or search and write latency | cores: JVMs, other, disk wait, stolen, idle; runnable | why the last were last |
|---|---|---|---|---|---|
| start and join | 57 s | 5 s | 42, 46, 57 | 335, 45, 0, 14, 6; 1,850. Compilers 94, collector threads 49, probably to touch the new heaps | Slower machines: the last two were those that were later marked as slow for longest. |
| create 120 indices | 20 s, of which 16 s until the first copy existed | 2 s | all copies between 16 and 20 | 77, 6, 3, 34, 285; 122 | Waiting for others, as before. |
| bulk load | about 120 s, 600,000 listings/s | 17 s: 55 cores of indexing and flushing for that time | 122, 122, 124 | 173, 40, 20, 52, 115; 341 | Waiting for others: each bulk waits for the slowest of 20 nodes. |
| first traffic, 20,000/s | 70 s with 51,000 refusals | 16 s | compilers under 0.4 cores after 180, 180, 210, when the traffic paused | first 30 s: 291, 46, 3, 29, 31; 1,360. Compilers 109, shared indexes 34, merges 25 | Slower machines, with 2.8 cores stolen. |
| 3,000/s | | p99 52 ms | 14 / 79, 16 / 101 | 36, 22, 5, 41, 304; 9 | Slower machines, with up to 4.2 cores stolen. |
| 30,000/s, ready | | p99 126 ms | 31 / 207, 39 / 287 | 128, 64, 15, 48, 145; 178 | The same: without the 12 worst machines, the probes' p99s were 61 and 66 ms. |
| the peak, with one replica | 2.9 ms an operation; 12% refused | 124 cores, against 315 | 1,630 / 10,224, 459 / 7,864 | 243, 72, 5, 39, 39; 1,440 | Saturation. It began 2 minutes after the first traffic instead of 4, and C2 still took 35 cores. |
| **the peak with the advised replicas, 5 minutes** | 2.4 ms; 1.9% refused | 124 cores, against 282 | 177 / 8,323, 153 / 5,603 | 202, 80, 9, 37, 71; 720 | Two slow machines as coordinators. A ping of the worst took 139 ms, and 3 s at p90. |
| the same, ready | 2.1% refused | | 176 / 1,139, 154 / 942 | 210, 70, 10, 30, 80; 750 | Saturation: the median machine had 5.8 cores busy. |
| rebuild of a machine, 42,500/s | unfinished when it returned after 95 s | 63 s | copies: 67, 79, and 21 of 633 left | 152, 65, 15, 58, 109; 361 | Targets with over 3 cores stolen were the last to receive bytes, and one shard had no source. |
| loss of a zone and the master, 42,500/s | slowest write 14 s | 3.5 s: the election, and 1.5 s without heartbeats | promotions 5.6; removals: half at 8, last at 10 | 127, 50, 8, 47, 171; 432 | Waiting for the new master, whose state thread took 2 s for 4,403 promotions and 4 s for 8,500 removals. |
| restart after a power loss, 42,500/s | green after 110 s | 42 s, a start of empty nodes | launchers saw their nodes joined after 80, 93, 157 | at 60 to 90 s: 287, 49, 1, 36, 26; 2,020. Compilers 87 | Slower machines. All compiled beside a backlog of 30 s of requests. |

A typical search at the peak took 168 ms: 37 in the client and HTTP, and 120 in its slowest node's round trip, of which that node measured 9 in its queue and 12 searching. The median round trip took 33 ms, and it asked 11.3 nodes.
An fsync took 3.4 ms, a replica's confirmation 47 ms, and collections paused a node for 2.3% of the time.

### What stands in the way

- **The hosts.** Three pings have a p99 over 100 ms from 30,000/s on, and 52 ms on a nearly idle cluster. Our own load is part of that delay, but choosing copies cannot avoid it for a write.
- **The cost of a node request,** about 0.4 ms with a flat profile, times a fan-out of 10 on the busiest indices. Larger groups need more replicas, whose writes cost about as much as the searches save (computed).
  The peak takes 2.3 times its limit. TCP needs at least 1.5 packets for each message, so 8 packets an operation cannot be reached at this fan-out.
- **Admission does not see the wait in sockets and run queues.** That is 99 of the 120 ms above, so a saturated cluster becomes slow before it refuses.
- **Compilation** takes about 50 CPU seconds for each node. Less inlining saves a third of C2's part, and costs 10% when warm.
- **Slow marks cost redundancy.** They take a copy out of sync until its rebuild, and both of the small faults hit a shard that had no other active copy. I traced one: its copy had been removed 5 s before the fault.
- **The zone's failover was slower than in the previous round,** 14 s against about 3.8 s. I did not find out whether the code or the machine caused that. The new master had 2.6 of its 4 cores busy and 0.6 stolen, and also answered my four health requests a second.
  `bin/simulate scale` shows no difference between the two commits: the same fault takes 1.80 and 1.75 virtual seconds, and 1.01 and 0.93 s of the masters' CPU time. That scenario has no slow hosts, whose rules did change.

## Release 0.4.0 against 0.3.0 on `production`

| on 8 cores, in three rounds | release 0.4.0 | release 0.3.0 |
|---|---|---|
| operations/s that held for 5 minutes | **6,559; none; 5,752** | 2,804; 2,643; 2,651 |
| search p99 in those minutes, in ms | 36; 58; 29 | 39; 49; 47 |
| write p99, in ms | 56; 60; 46 | 47; 49; 48 |
| CPU time for each operation, in ms | 0.80; 0.83; 0.80 | 1.79; 1.98; 1.98 |
| highest rate that passed for 30 s | 8,035; 6,782; 7,540 | 3,040; 3,026; 3,249 |
| bulk load on 16 cores, once | 412 s | 390 s |
| disk space of both copies after the load, and after the last round | 20.4 and 24.6 GiB | 14.4 and 16.3 GiB |

The first and third rounds held **2.3 and 2.2 times** the rate of 0.3.0, against a target of 4. **In the second round, 0.4.0 held no rate:** its 5 minutes at 5,992 to 6,782 operations/s
had the p99 in the table, but 45 operations were refused in one second. The bulk load is no faster than that of 0.3.0, against a target of twice as fast. No answer was wrong or stale, and no write was lost.

A round had time for about one attempt, so the rates are lower bounds for both releases, which used 4.6 to 5.4 of their 8 cores. On another machine of the same type, 0.3.0 held 3,177.
Both releases refused 500 to 1,700 operations in each round, mostly in the first 30 s after the restart, which the table does not cover.

### Method

Each release had one master and four data nodes with `--heap 4g --processors 2` on 8 cores, and a generator on 8 others, of an AMD EPYC virtual machine with 32 cores and AVX2.
The releases ran at the same time with one build of the generator, and swapped their cores in each round. The mix was 12 updates to 5 searches to 1 get, in an open loop.

    bin/wulan bench --manifest DIR/cluster.json --profile production --phase load --load-concurrency 16
    bin/wulan bench --manifest DIR/cluster.json --profile production --phase run --rate RATE --warmup 0 \
      --duration 1h --control-file control.json --interval-log log.jsonl

Each index was loaded once with `--processors 4`, was searched for about 2 minutes, and then grew over the rounds. A round restarted the nodes, warmed them up for 2 minutes, and then lowered the rate whenever the bound was at risk.
The first round started at a rate that used about 6 cores, and the others started slightly above a rate that had held, or below one that had not.
A round's result is the lowest rate of the best 300 consecutive seconds within the bound. All settings were the defaults, except that the disk thresholds were off, and that the background budget was raised for the shared indexes' first build.

### OpenSearch and the first working version

Neither held any rate on `production` in one round of 11 or 12 minutes, with the same cores, heaps, data, mapping and index settings. So there is no ratio of rates.

| | lowest rate tried, in operations/s | search and write p99 in the last 5 minutes | cores in use | disk space after the load |
|---|---|---|---|---|
| OpenSearch 3.5, without concurrent segment search | 20 | 167 and 170 ms | 1.8 | 13.2 GiB |
| the first working version, `aa8b49a` | 60 | 1,475 and 119 ms | 4.5 | 14.6 GiB |

The generator adds up to 10 searches/s for its visibility probes at these rates. OpenSearch used all 8 cores at 30 operations/s for the first 4 minutes after its restart, and may gain from a longer warm-up.
It shared the machine's memory and disk with the clusters of the [other profiles](../../docs/measurements/performance.md#other-profiles).

## The speed work of 0.5.0 (6a87810d)

The method and the data are those of 0.4.0, on other machines, with one replica of every index. [Scale](../../docs/measurements/scale.md) has the fault rows. The first three rows and the rest are from two loads of the same processes; [the runs](scale.md#the-runs-of-050) say why.

| phase | took | limit | 50%, 90%, last; or search and write latency | cores: JVMs, other, disk wait, stolen, idle; runnable | why the last were last |
|---|---|---|---|---|---|
| start and join | 50 s | 5 s | 42, 45, 50 | 353, 4, 1, 11, 31; 1,800. Compilers 105 | The machine with the most stolen time. |
| create and load 120 indices | 95 s, of which the bulks 79 to 87 | 17 s | generators: 85, 87, 87 | 164, 21, 8, 41, 166; 176 | Waiting for others: a fixed number of bulks is in flight. |
| first traffic, 20,000/s | 30 s with 1,759 refusals | 16 s | first 10 s: 144 / 3,686, 119 / 1,819; from 40 s: 15 / 81, 19 / 117 | first 30 s: 238, 31, 7, 41, 83; 660. Compilers 93, merges 18, shared indexes 14 | More work: the busiest indices start on four nodes, and the busiest node took 1.85 cores. |
| 30,000/s, ready | | p99 108 ms | 13 / 112, 17 / 199 | 97, 48, 17, 53, 185; 76 | Slower machines: two had 4.7 cores stolen, while using 1.9. |
| **the peak, 5 minutes** | 1.85 ms an operation; 0.024% refused | 81 cores, against 228; p99 253 ms | 42 / 512, 62 / 569 | 157, 71, 19, 55, 97; 348 | Slower machines. Three pings from each of the three worst took 112 to 150 ms at the median, against 27. The median machine had 4.7 cores busy, and the busiest 5.9. |
| the same, ready | 1.79 ms; none refused | p99 209 ms | 38 / 307, 57 / 440 | 152, 74, 20, 49, 106; 300 | The same. |
| loss of a zone and the master, 42,500/s | slowest write 3.9 s | 1.5 s without heartbeats, an election and one commit | all 137 offline marks within 0.1 s, at 1.8 s at most | 106, 50, 15, 41, 190; 194 | Not traced. The two thirds of the nodes that remained compiled new paths: C2 rose from 1 core to 6. |
| restart after a power loss, 42,500/s | green after 115 s | 42 s | launchers saw their nodes ready after 53, 81, 90 | at 60 to 90 s: 296, 52, 2, 26, 23; 1,640. Compilers 115 | Slower machines. The first ready nodes also got the requests of all clients. |

**The peak's limit** is counted as before, at a fan-out of 4.3: 625,000 messages a second need 43 cores in the tunnel and 6 in system calls, the searches of groups 16, and the updates 16.
Of the JVMs' 157 cores, the `client` loops took 62, with the short searches; the `data` loops 46; the search pools 12; fsyncs 10; the shared indexes' builds, flushes and merges 5; C2 5.5; the control loops 3.7; and the heap monitor 3.

| 20 profiled searches a second, ms | total | client, HTTP and the batch | admission | slowest node's round trip | its queue | its search | median round trip | fetch round | nodes asked |
|---|---|---|---|---|---|---|---|---|---|
| typical search at the peak | 71 | 46 | 0.2 | 23 | 2.5 | 1.6 | 17 | 1.3 | 4.2 |
| slowest 2% | 915 | 309 | 59 | 309 | 107 | 20 | 72 | 10 | 7.6 |

These probes ran on the slowest generator's machine, whose own median was 40 ms above the others'. An fsync took 2.6 ms, a replica's confirmation 28 ms, and collections paused a node for 0.5% of the time.

### What stands in the way

- **The hosts.** The cluster is no longer saturated, and its p99 follows the network's: searches take 1.0 to 2.0 times three pings, and writes 1.8 to 2.2 times. A write needs those three round trips, an fsync on two machines, and a core at each hop.
- **The cost of a wake-up.** An operation takes 10 time slices. It costs 3.2 ms at 30,000/s, 2.4 at 42,500/s and 1.85 at the peak, so the last operation adds only about 1.3 ms.
  In a profile of 80 nodes, the kernel had 25%, interface dispatch 4%, and no Java method over 0.7%. [Longer batches](request-batches.md#the-interval-on-80-nodes) save 6%, and cost a quarter of the bound.
- **The busiest index.** Its nodes took up to 1.2 cores each, against a median of 0.33, and a stall of one of their machines caused every refusal. Its advised replicas were not tried.
- **Slow replicas do not dominate the write tail.** The write p99 was 1.1 to 1.8 times the searches', which can avoid a slow copy, and only two machines were ever marked. A log-only copy helps only after a mark, so it was not built.
- **Compilation** still takes a quarter of the cores for minutes. First traffic now fits beside it, but half of the peak directly after a restart does not.
- **Large shards** keep the grid, so most of this gain does not reach an index of the real site. No run has had that size.

### On one machine

[Performance](../../docs/measurements/performance.md#twenty-nodes-at-their-share-of-the-peak) has the alternating runs on 20 nodes, at 1.3 to 1.4 ms against a target of 1.0. A search there already asks two nodes, so what remains is the wake-ups, as above.

On `production`, the first benchmark gave no figure of the new code: I restarted its cluster on other ports, and a sole master does not serve at a new address. Release 0.4.0 alone held 6,526 and 7,498 operations/s for 5 minutes, and failed at 8,618.
The repeat ran e59e9e10 beside 0.4.0, on 8 cores each, which they swapped. Its third round hit my timeout for both.

| rounds of 5 minutes | operations/s | refusals | search p50; p99, ms | write p50; p99, ms | CPU ms for each operation |
|---|---|---|---|---|---|
| e59e9e10 | **8,597** | 0 | 17; 56 | 31; 70 | 0.67 |
| | 9,582 | 9,347 | p99 549 | p99 113 | 0.72 |
| 0.4.0 | **7,439** | 0 | 6; 53 | 15; 67 | 0.80 |
| | 7,969 | 23 | | | 0.82 |

That is about 1.15 times, from one passing round, and twice is out of reach of these changes. The layout does not apply to four nodes, [a search](group-requests.md) became about 5% cheaper, and [a write](lazy-inversion.md) showed no gain by itself.
At 0.67 ms, 85% of 8 cores are 10,100 operations/s. The bulk loads took 223 and 228 s.

At 21,000 operations/s on 4 cores, while the host stole time, the search p99 was 1.4 to 4.8 s against 0.4.0's 1.4 to 3.4 s, and that of another index 1.9 to 4.6 s against 1.7 to 6.0 s.

## Release 0.5.0 against 0.4.0 on `production` (7d8d6104)

Six rounds of 5 minutes ran 7d8d6104 beside 0.4.0 (5acea5af), on 8 cores each. [Performance](../../docs/measurements/performance.md#method) has the method. Latencies are p99 in ms.

| round | release | operations/s sent | within the bound | search | write | get | until searchable | refusals | CPU ms for each operation | cores in use | stolen CPU seconds, of 32 cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 7,972 | no | 639 | 182 | 96 | 485 | 4,474 | 0.746 | 5.94 | 370 |
|  | 0.4.0 | 6,995 | no | 252 | 159 | 81 | 240 | 10,367 | 0.860 | 6.01 |  |
| 2 | 0.5.0 | **7,512** | **yes** | 50 | 68 | 42 | 37 | 0 | 0.741 | 5.57 | 47 |
|  | 0.4.0 | **6,562** | **yes** | 48 | 64 | 34 | 31 | 0 | 0.839 | 5.51 |  |
| 3 | 0.5.0 | 8,114 | no | 266 | 89 | 50 | 187 | 0 | 0.769 | 6.24 | 13 |
|  | 0.4.0 | 7,140 | no | 153 | 115 | 57 | 106 | 345 | 0.875 | 6.25 |  |
| 4 | 0.5.0 | 7,633 | no | 1,384 | 250 | 143 | 1,368 | 52,105 | 0.854 | 6.52 | 818 |
|  | 0.4.0 | 6,665 | no | 324 | 224 | 113 | 369 | 42,546 | 0.946 | 6.30 |  |
| 5 | 0.5.0 | 7,112 | no | 1,098 | 220 | 115 | 930 | 46,222 | 0.878 | 6.24 | 1,024 |
|  | 0.4.0 | 6,293 | no | 315 | 214 | 106 | 342 | 35,080 | 0.970 | 6.10 |  |
| 6 | 0.5.0 | 6,755 | no | 582 | 148 | 77 | 412 | 0 | 0.920 | 6.22 | 153 |
|  | 0.4.0 | 5,905 | no | 145 | 111 | 54 | 110 | 1,554 | 0.982 | 5.80 |  |

- **The target of twice the load is missed.** The one passing round gives 1.14 times. The starting rates of 8,000 and 7,000 fixed that ratio, because both releases passed and failed together.
  The ratios of CPU time for each operation do not follow from that rule, and were 1.15, 1.13, 1.14, 1.11, 1.10 and 1.07.
- **Both rates are lower than those of the run of e59e9e10 above,** 8,597 and 7,439, and both CPU times are higher.
- **Stolen time does not explain every failure.** Round 3 had the least, and both releases failed at 6.2 cores in use. They passed at 5.5 and 5.6 cores, and failed in every round at 5.8 or more.
- **Beyond the bound, the searches of 0.5.0 had the longer tail:** 1.7 to 4.3 times the p99 of 0.4.0, at a rate that was 14% higher. In rounds 3 and 6 it refused nothing, while 0.4.0 did. The cause was not traced, and no round had equal rates.
- **CPU time for each operation rose** from round 2 to round 6, by 24% in 0.5.0 and 17% in 0.4.0. The rates fell, the directories grew and the stolen time varied, and the run does not separate these.

No answer was wrong, stale or partial, and no write was lost. The bulk loads took 197 s (0.5.0) and 205 s (0.4.0) on 13 cores. Median latencies were not captured.

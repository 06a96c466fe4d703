# Figures that the manual no longer has

These are figures of earlier releases, of earlier builds of 0.4.0, and of single parts. Each is given with its method as the manual had it, where "this release" and "now" mean the build of that time.

## Failover times

    bin/bench-failover --dir /tmp/failover --shards 100 --bulk-size 50 --rate 600 \
      --warm-up 45 --fault-duration 5 --runs 1 --faults KILL_DATA_NODE,PAUSE_DATA_NODE,...

This starts 3 masters and 4 data nodes (1 GB heap each) with default settings, and sends the checker's load to all seven. The index has one replica. The figures cover
the requests to the nodes that the fault did not hit; for the separated pair, to all nodes. No measured request failed or was partial, and no other node went offline.

Each of three runs had a new cluster, which shared 12 cores of an otherwise idle AMD EPYC virtual machine with the load generator. A second such cluster used the same disk.
The rate is at least half of the capacity, because search p99 was 1.8 s at a rate of 1,000 on 12 cores of another machine. In the first run, the host withheld about 8% of the CPU time.
The last three kills and the six blocked ports are from three further runs with `--fault-duration 3`.

| fault | target | longest write, in s | search p99, in ms | release 0.3.0, in s |
|---|---|---|---|---|
| none | | 0.17, 0.13, 0.12 | 92, 55, 36 | |
| data node killed | 0.5 s | 0.52 (**missed**), 0.35, 0.29, 0.32, 0.32, 0.34 | 217 (**missed**), 78, 29, 63, 109, 77 | 6.0 |
| data node frozen | 1 s | 0.69, 0.65, 0.70 | 46, 77, 54 | 7.1 |
| data node cut off | 1 s | 0.74, 0.61, 0.73 | 53, 53, 53 | 7.1 |
| the elected master and a data node cut off | 2.5 s | 1.99, 1.99, 1.97 | 75, 58, 54 | 9.0 |
| primary and replica separated | 1.5 s | 0.64, 0.70, 0.69 | 38, 14, 13 | 3.0 |
| a primary's transport port blocked | 1.5 s | 1.04 to 1.15 | 53 to 116 | |
| data node stopped with SIGTERM | | 0.10, 0.18, 0.18 | 15, 64, 61 | |
| all masters killed | | 0.13, 0.06, 0.06 | 93, 17, 14 | |

The bound on search p99 is 200 ms. The figures of release 0.3.0 are from earlier runs with 6 shards and bulk requests of 8 items on a busy machine; its timeouts determine them.

After a node's failure, 0.17 s of each wait are for the state lease of the lost copy. Refreshes wait as long. Gets, searches, and the writes of an index with a
`refresh_interval` do not wait for the lease. A separated pair loses no copy, because its traffic takes a relay.

| fault | figure | target | the same three runs, in s |
|---|---|---|---|
| data node killed | next acknowledged metadata change | 1 s | 0.47, 0.35, 0.46 |
| the elected master and a data node cut off | new master | 3 s | 1.6, 1.8, 1.6 |
| the same | next acknowledged metadata change | 10 s | 2.0, 2.0, 1.9 |

In three runs of an earlier release with `--rate 500` on 12 cores, a killed master was replaced in 0.16 to 0.19 s, and none of 81,522 requests failed while one or all masters were killed or frozen.

## Jobs

All figures are from 4 cores of a shared 32-core AMD EPYC virtual machine, whose other load varied widely between runs.

For the speed of jobs, one node with a 2 GB heap held 1 million listings in 4 shards without replicas. Each run loaded them, copied
them into an index of the same definition, and then updated and deleted all of the copy, each with `refresh=true`. The two servers
ran alternately.

    bin/wulan bench --urls URL --phase load --indices 1 --shards 4 --listings-per-shard 250000 --index-setting number_of_replicas=0

| seconds in each run | `_reindex` | `_update_by_query` | `_delete_by_query` |
|---|---|---|---|
| Wulan Search | 27, 34, 35 | 29, 44, 47 | 7.5, 12, 14 |
| OpenSearch 3.5 | 50, 99 | 58, 91 | 25, 42 |
| OpenSearch 3.5 with `slices=auto` | 37 | 36 | 15 |
| Wulan Search, 6,000 listings of 150 KB | 7.8 | 1.1 | 0.1 |

That is about twice OpenSearch's default speed, and three times for deletes. With `slices=auto`, OpenSearch is about as
fast. A job runs at the speed of a bulk import, and half of its CPU time goes to flushes and merges. A job of 5 or
500 documents takes 24 to 99 ms, against 49 to 112 ms.

For the swap, a master, three data nodes and the client shared the 4 cores. No request failed, except for outdated
compare-and-set tokens. The longest write includes every other cause of delay, such as creating the next index.

    bin/check-history --urls URLS --live-reindex --shards 6 --rate 200 --duration 60s

| shards | operations/s | swaps | longest write in the first 5 s | longest write after that |
|---|---|---|---|---|
| 6 | 200 | 21 | 0.62 s | 0.34 s |
| 100 | 100 | 11 | 1.09 s | 0.71 s |

Shards of 25 GB, and a job's effect on search latency, have not been measured.

## Overload

Three data nodes with 1 GB heaps shared 4 vCPUs of a quiet AMD EPYC machine. An open-loop generator sent 3 and then 10 times their capacity for 12 s each, beside a light load on another index.
The cells cover both factors, in one run for each kind of request.

| | searches with facets | bulks of 50 | bulks of 200 |
|---|---|---|---|
| goodput, of the capacity measured before | 90% | 86 to 95% | 76 to 84% |
| p99 without overload | 18 to 29 ms | 11 to 22 ms | 22 to 28 ms |
| p99 of those served, in the first 2 s | 0.6 to 0.9 s | 1.3 to 2.0 s | 0.7 to 0.9 s |
| the same, afterwards | 0.3 s | 0.3 s | 0.5 s |
| p99 of another index's gets, after the first 2 s | 40 to 44 ms | 89 to 585 ms | 73 to 91 ms |
| last refusal or slow request after the overload | under 0.1 s | 0.1 s | 0.1 s |

An overload of single-document requests or of cheap searches saturates the event loops that also refuse them. It then delays the other indices of a node too, by up to 3 s.

## Vectors

    bin/wulan bench vectors --manifest DIR/cluster.json --embeddings FILE.npy --shards 5

The command loads a matrix of embeddings into Wulan Search or OpenSearch, and sends searches with six filters in an open loop, beside price updates, sales and relistings.
It checks the filter, the scores and the absence of sold listings in every response, and computes the recall against exact search.
Its CPU time excludes that of a phase with only edits, so it is valid only while merges are as frequent as in that phase.

These figures are for 850,000 all-MiniLM-L6-v2 embeddings of package descriptions, with 384 dimensions, in 5 shards on one node. They were measured on 4 cores of an overloaded Intel Xeon virtual machine with AVX-512,
in one run each and not alternately; repeated runs differed by up to 45%. A cell has the CPU time of a search in ms, and its recall@10. The graphs have the cheapest measured `ef_search` that reaches about 0.95.

| | no filter | price, 10% | price, 1% | price, 0.1% | nearest of 10 categories | farthest category |
|---|---|---|---|---|---|---|
| Wulan Search, HTTP | 4.9 (0.98) | 3.7 (0.97) | 4.9 (1.00) | 2.4 (1.00) | 4.0 (0.98) | 3.2 (0.98) |
| OpenSearch 3.5 with the engine `lucene`, HTTP | 12.7 (0.94) | 32 (0.98) | 27 (1.00) | 23 (1.00) | 20 (0.94) | 72 (1.00) |
| Wulan Search's engine | 2.2 (0.97) | 2.1 (0.97) | 1.6 (1.00) | 0.47 (1.00) | 1.5 (0.98) | 2.3 (0.98) |
| Lucene 10.3's HNSW, on OpenSearch's files | 7.8 (0.96) | 34 (0.99) | 7.8 (1.00) | 3.6 (1.00) | 14 (0.97) | 27 (0.97) |
| Wulan Search's engine, 10 shards of 170,000 | 2.8 (0.98) | 2.8 (0.98) | 2.3 (1.00) | 0.55 (1.00) | 1.7 (0.98) | 2.3 (0.97) |

The HTTP rows had 20 searches and 10 edits a second. The others are a thread's CPU time in one process, with the filter and without the request; the engine had an edit for every 4 searches, and Lucene had none and 3 or 4 segments a shard.
The last row adds 850,000 embeddings of package names, and is the median of three passes. Until a restarted node had its clusters, a search without a filter took about 20 ms on 5 shards.

Loading took 260 µs of CPU time for each listing and 70 to 90 µs more for the clusters, against OpenSearch's 1,394 µs. The store had 2.1 GB against 1.2 GB, because OpenSearch keeps no text of a vector.
With `compression_level: 4x`, one shard of 170,000 had a recall of 0.97 to 0.99.

## The search kernel

The table has the median of three runs in µs, each in its own process on an idle AMD EPYC, with `--count-limit new=1200`. The mix took 145 to 152 µs, against 299 to 324 µs.
The journal has the gain of each part and the times of 50 shards, and another entry has the kinds of `site`.

| | keywords | by date | by price | facets | geo | later page | seller | with a decay | mix |
|---|---|---|---|---|---|---|---|---|---|
| release 0.3.0 | 405 | 75 | 168 | 766 | 257 | 115 | 68 | 683 | 305 |
| this release | 184 | 46 | 83 | 378 | 117 | 68 | 37 | 245 | 146 |

## Simulated large clusters

    WULAN_JAVA_OPTIONS=-Xmx6g bin/simulate scale                                  # 13 minutes on a busy machine
    WULAN_JAVA_OPTIONS=-Xmx26g bin/simulate scale --data-nodes 1000 --indices 300 # over 25 minutes

This creates all indices, replaces a disk, kills the master in a publication, powers off a zone, kills a node during the hand-overs to the restarted zone, and restarts every
node. It fails if a request fails or a write is lost, and prints the CPU time and the bytes of each phase. Each cell has 400 data nodes with 24,000 copies, and then 1,000 with 60,000.

| phase | virtual time, s | sent by the masters, MB | most that one master sent in a second, MB | longest task of a master, ms of CPU |
|---|---|---|---|---|
| create all indices | 0.15; 0.25 | 9; 16 | 16; 22 | not measured |
| add one field | 0.05; 0.05 | 0.06; 0.16 | 0.2; 0.5 | 14; 39 |
| kill the master in a publication, until the change is acknowledged | 0.25; 0.30 | 0.3; 0.6 | 0.3; 0.6 | 229; 400 |
| power off a zone and the master, until every shard has taken a write | 1.8; 1.9 | 8; 12 | 8; 12 | 436; 1,225 |
| restart that zone, until green | 3.1; 7.5 | 73; 354 | 29; 33 | 60; 225 |
| 95 s in which the zone warms up and its hand-overs begin | | 84; 245 | 11; 15 | 99; 141 |
| kill a data node during the hand-overs, until its shards have taken a write | 0.2; 0.2 | 4; 5 | 5; 5 | 101; 166 |
| restart all nodes, until green | 3.9; not measured | 144; not measured | 39; not measured | 592; not measured |

These are single runs of seed 0 on one thread of a busy AMD EPYC. Virtual time counts timers, link delays of up to 1 ms, and 1 Gbit/s for each sender of deltas and snapshots. It counts no CPU time, so real
clusters take longer. A task's CPU time includes the simulator's checks and code that is not compiled yet.

## Writes, catch-ups and file copies

A write waits for two fsyncs in series. The table gives the median write latency in three runs of
`wulan bench --indices 1 --shards 12 --listings-per-shard 1000 --mix 1:0:0 --rate 300`, on three data nodes
of a busy 32-core virtual machine. The slower disks were simulated by a delay in each fsync.

| time of an fsync | write p50 |
|---|---|
| 1.4 ms | 13, 15, 31 ms |
| 6.4 ms | 25, 28, 33 ms |
| 21 ms | 85, 103, 104 ms |

The next table gives the CPU time of all threads of 16 data nodes, without JIT compilation, in three runs on a quiet machine with 32 AMD EPYC vCPUs. Each node had `--processors 3`.
At a low rate, a write mostly pays for waking threads and for their cold processor caches.

| `wulan bench` options | µs for each operation | of those, on the data loop |
|---|---|---|
| `--profile wide --listings-per-shard 300 --mix 12:5:0 --rate 3400`, a node's share of the peak | 1,799, 1,917, 2,113 | 556, 595, 631 |
| `--profile production-small --listings-per-shard 10000 --mix 200:1:0 --rate 20000` | 284, 289, 296 | 135, 131, 133 |

### Catch-up

Two data nodes (2 GB heap, 3 processors each) on a busy shared virtual machine held 8 shards with one replica and 6,000 listings of
150 KB. At 150 writes/s (74% price updates, 24% replacements, 2% deletes), one node was killed and started again 75 s later. In one
run, 2,150 listings with 323 MB of values were replaced meanwhile. The node received 336 MB, and the cluster was green 7.3 s after
its start.

### CPU time of a file copy

Two data nodes on 4 cores of a shared AMD EPYC virtual machine copied 1.1 GB of uncached files at 132 MB/s. The figures are CPU seconds
of both processes for each gigabyte, in successive copies.

    bin/bench-file-copy DIR plain 4
    bin/bench-file-copy DIR tls 4

| | first copy | later copies | later copies, without JIT compilation and idle time | target |
|---|---|---|---|---|
| without TLS | 2.5 | 1.50, 1.38, 1.41 | 1.20, 1.12, 1.06 | 1.5 |
| with TLS | 3.7 | 2.74, 2.29, 2.39 | 1.75, 1.87, 2.02 | 2.0, missed |

## The state lease

With up to 15 data nodes in one zone or in zones of equal size, every online data node is a witness. In a larger cluster, the stall has this computed probability if a random share of the nodes fails at once:

| witnesses | 5% fail | 10% fail | 20% fail | a third fail | requests a second from each node without masters |
|---|---|---|---|---|---|
| 9 | 0.003% | 0.09% | 2.0% | 14% | 120 |
| **15** | 0.00002% | 0.003% | 0.4% | 9% | 180 |
| 21 | 0.0000001% | 0.0001% | 0.1% | 6% | 240 |

With three zones of at least five data nodes, the loss of one zone and any two other data nodes never stalls. With two zones there are 14 witnesses, and the loss of either zone never stalls; serving without masters then needs both zones.

While the masters answer, a node sends 33 requests a second, and each master answers 10 a second for each node. Without masters, each witness has that load of a master.
Idle clusters of 3 masters and 2 data nodes with TLS ran side by side on a busy AMD EPYC virtual machine. The figures are the ranges of three samples of 15 s, from `/proc` and `ss`.

| each second | this release | release 0.3.0 |
|---|---|---|
| CPU time of a data node's control thread | 5.9 to 7.5 ms | 2.7 to 3.4 ms |
| TCP segments that a data node sends | 62 | 5 to 6 |
| CPU time of a master's control thread | 20 to 27 ms | 9 to 15 ms |
| TCP segments that a master sends | 138 to 159 | 25 to 60 |

The lease's traffic does not depend on the load. So it adds 0.1% to a saturated data node of 4 cores, and 2.9% to the estimated 2,000 messages a second of such a node. Both shares are computed.

## The control plane

Simulated, with 3 masters, 400 data nodes, 24,000 copies and links of up to 1 ms (`PublicationScaleTest`). Bytes are
real encodings without TCP headers; times are virtual and leave out CPU.

| | deltas | full state on each change, computed |
|---|---|---|
| one shard change, per node | 95 bytes | 279 KB compressed |
| the same, for 402 nodes | 38 KB | 112 MB, or 0.9 s of a 1 Gbit/s link |
| 100 changes a second | at most 3.8 MB/s | 11 GB/s |

CPU time on one thread of a shared AMD EPYC, with 400 nodes and mappings of 50 fields, is below. It is the median of 9
alternating rounds with warm caches; the worst round was at most 51% slower. A node's listeners, whose time depends on
its own copies, are not included.

| | 2,400 copies | 24,000 copies |
|---|---|---|
| a node decodes and applies a shard change | 0.97 µs | 0.95 µs |
| a node decodes and applies a new field | 12.6 µs | 12.0 µs |
| the full state, compressed | 38 KB | 287 KB |
| a master encodes the full state | 3.0 ms | 27.0 ms |
| a node decodes the full state | 0.8 ms | 7.2 ms |

    bin/build -pl master -am test -Dtest=PublicationBenchmark -Dsurefire.failIfNoSpecifiedTests=false
    cat master/target/surefire-reports/*PublicationBenchmark-output.txt

In simulation, 400 simultaneous joins take 0.9 s. They, 100 changes a second and a node that never reads cause no election, and
an election sends no snapshot.

Real processes on one 32-core machine that other work kept at a load of about 20: 3 masters, 4 idle data nodes,
8 runs each. Times are from the signal until a data node's `_cluster/state?local` shows the result.

| fault | median | worst |
|---|---|---|
| master killed: new master | 0.09 s | 0.38 s |
| master frozen: new master | 1.6 s | 1.7 s |
| data node killed: offline | 0.05 s | 0.07 s |
| frozen data node without shards: offline | 1.4 s | 1.5 s |

With 48 JVMs on 4 cores, neither starting them at once nor creating 2,400 copies beside 32 busy loops caused an
eviction or an election. There a one-field mapping change was acknowledged in 42 ms at the median and 79 ms at
p99. Guarantees has the failover times under load.

## Placement

`FullScalePlacementTest` runs the production allocator on 400 nodes in 3 zones, with 120 indices of
100 shards and 2 copies, and prints these figures. The load is a model: 25,000 searches a second with
Zipf(1) over the indices, in thousands of shard searches a second, node requests included. Copies are chosen
as the coordinator does, but without its avoidance of busy nodes.

| documents in a shard | layout | mean fan-out | mean node load | hottest node | hottest after a node loss | copies moved |
|---|---|---|---|---|---|---|
| 170,000 | `spread` | 100 | 37.8 | 58.1 | 66.3 | 0 |
| 170,000 | `mirrored`, not resized | 10 | 9.4 | 54.6 | 77.3 | 0 |
| 170,000 | `grid`, not resized | 10 | 9.4 | 53.5 | 83.2 | 0 |
| 170,000 | `grid` (the default) | 12.8 | 10.3 | 29.0 | 45.9 | 2,375 |
| 850 | `grid`, not resized | 10 | 22.5 | 134.3 | 179.1 | 0 |
| 850 | `grid` | 5.9 | 15.8 | 92.6 | 169.5 | 10,840 |

The node loss is the worst of losing each of the five hottest nodes. The last two rows have 8 nodes on a
host, and the hottest host's load falls from 466 to 211. Placing all 24,000 copies takes 0.7 to 1.0 s of a warm JVM on one core of a busy AMD EPYC. A lost node's 60
copies of the initial grid are all rebuilt at once, from 60 nodes onto 60 others.

    bin/build -pl master -am test -Dtest=FullScalePlacementTest -Dsurefire.failIfNoSpecifiedTests=false
    cat master/target/surefire-reports/*FullScalePlacementTest-output.txt

`bin/test PlacementBenchmark --verbose` applies these events to that cluster, and waits until nothing moves. Its shards report their sizes, and it takes more samples.
The first figure of a pair is for shards of 170,000 documents, and the second for 850 documents with 8 nodes on a host. Loads are multiples of the mean.

| event | copies affected | copies moved | mean fan-out | hottest node | hottest after a node loss |
|---|---|---|---|---|---|
| traffic begins | | 2,800; 11,130 | 12.8; 5.9 | 2.68; 5.80 | 4.73; 10.81 |
| then the advice is followed | 300; 1,400 added | 4,330; 5,337 | 14.1; 6.8 | 1.53; 1.62 | 2.14; 2.23 |
| instead, 32 nodes are drained | 1,905; 2,350 | 1,905; 2,350 | 12.9; 5.9 | 2.64; 5.83 | 4.74; 10.82 |
| then 8 nodes are lost | 440; 370 | 876; 370 | 13.0; 5.9 | 2.69; 5.64 | 4.66; 10.62 |
| instead, a zone is lost | 7,830; 8,850 | 8,826; 9,617 | 13.6; 6.0 | 2.71; 3.88 | 3.24; 7.03 |
| then that zone returns | | 7,830; 8,920 | 12.8; 5.9 | 2.70; 5.73 | 4.78; 10.81 |

The node loss is the worst of the ten hottest nodes. In the runs of these events, one batch of the allocator took up to 0.5 s of CPU time when a zone's rebuild began, 0.3 s when a drain began, and under 0.1 s while
a returned zone took back its copies and primaries. Testing has figures for 1,000 nodes. Scale has the pace on real machines.

`NodeReplacementTest` loses the busiest machine under that load, and replaces it 5 minutes later. Its shards report no size, so they are scattered and then gathered.

| data nodes | copies lost | moved until the replacement | moved to the replacement | mean fan-out before, between, after | standard deviation of the primaries before, after |
|---|---|---|---|---|---|
| 400 | 65 | 130 | 65 | 12.79, 12.79, 12.79 | 5.19, 5.12 |
| 400, with 8 on a machine and shards of 850 documents | 400 | 794 | 400 | 5.86, 5.86, 5.86 | 13.97, 13.86 |
| 40 | 60 | 108 | 60 | 10.00, 10.18, 10.00 | 3.33, 3.35 |
| 5 | 40 | 40 | 40 | 3.10, 3.00, 3.11 | 0, 0 |

## The shared index

The benchmark has the CPU time of a search of 10 shards. On 50 shards of 170,000 listings, the mix of `production` takes 476 to 523 µs on a busy Intel Xeon
virtual machine (`bin/bench-kernel --shards 50 --updates 0 --later-updates 8000 --repeat-queries --count-limit new=5500`, two runs).

The build took 147 s and 1.37 GB. On four nodes that shared saturated cores directly after a bulk load, it took about 8 minutes, during which searches of the unordered shards were slow.

## Storage

One master and two data nodes (1 GB of heap and 2 processors each) on a shared, saturated 32-core AMD EPYC virtual machine,
with 8,000 listings of 150 KB on both nodes and everything in the page cache. Each figure is one run. Bytes written are
those of the nodes' write calls, so they include the log and its padding.

    bin/wulan cluster start --dir DIR --masters 1 --data-nodes 2 --heap 1g --processors 2
    bin/wulan bench --manifest DIR/cluster.json --profile large --indices 1 --listings-per-shard 2000 \
      --constant-size --rate 450

| measure | release 0.1.0 | now |
|---|---|---|
| price update: bytes between the nodes | 149 KB | 0.9 to 1.3 KB |
| price update: bytes written on each copy | 787 KB | 4.5 KB |
| the same listing sent again with a new price: bytes written on each copy | not measured | 2.9 KB |
| 76% price updates and 24% replacements: bytes written for each write on each copy | 535 KB | 78 KB |
| a node misses 10,000 such writes in 19 s, which replace about 309 MB | not measured | 300 MB sent; green 11 s after its start |
| conversion of 1.7 GB of 0.1.0 segments on each node, at 450 operations/s | | done 22 s after the start; search p99 212 ms |

At 450 operations/s, which are two real nodes' rates, with 8 pinned cores for the nodes and the load generator and 3 processors
for each node. In an uncached run, the stores' files are dropped from the page cache five times a second. A cell has the search and
write p99 in ms of each run, with 8,000 to 32,000 listings. Release 0.1.0 had 1,196 / 2,040 and 983 / 1,155 with four fields, cached.

| hits | cached | uncached |
|---|---|---|
| without the large values | 7 / 22; 13 / 26 | 8 / 22; 13 / 29 |
| `--whole-sources`, the first run after a start | 111 / 81; 89 / 89 | 111 / 77 |
| `--whole-sources`, later runs | not measured | 68 / 42; 43 / 32 |

Whole sources are 400 MB/s of responses, and those runs have a warm-up of 20 to 25 s. With 3 to 5 s, most of them had a p99 of 0.8 to
2.3 s, cached or not. With 4 cores in all, every run missed the bound of 100 ms. Checksums took 0.1 to 0.3% of the nodes' CPU time.

Sixty copies of 170,000 listings of 4.5 KB, in one process without HTTP, open in 2 s. That reads 115 MB of their segments and no byte of
their value files. Under searches and updates they keep 212 MB of heap, and need no more CPU time in a heap of 2 GB than in one of 8.

Bytes on disk for each listing of one copy, after a load and a flush, and then the highest sample of a minute of updates.
OpenSearch 3.5 has its default settings, and its figures exclude the translog. The shards are small, from 2,000 to 80,000
listings in all, which raises OpenSearch's figures under updates.

| listing | loaded | OpenSearch | under updates | OpenSearch |
|---|---|---|---|---|
| 0.5 KB | 407 | 437 | 703 | 1,001 to 1,236 |
| 17 KB | 10,111 | 13,316 | 13,741 | 40,585 to 54,771 |
| 150 KB | 75,794 | 108,475 | 101,139 | 419,172 to 598,056 |

Shards of 25 GB, and nodes under a memory limit, have not been measured. `wulan.server.StoreBenchmark`, in the tests of
`server`, times the store alone.

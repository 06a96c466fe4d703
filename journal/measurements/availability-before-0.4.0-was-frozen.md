# Availability and background work in earlier builds

These are figures of release 0.3.0 and of earlier builds of 0.4.0, as the manual had them. "This release" means the build of that time. Unless a section says otherwise, each cluster ran on 8 cores of an AMD EPYC virtual machine, which it shared with its generator.

## Cold nodes and restarts

    PROXY_PORT=9100 NODE_CPUS=0-5 GENERATOR_CPUS=6-7 WARM_UP_SECONDS=60 FAULT_SECONDS=110 \
      CLUSTER_OPTIONS="--masters 1 --data-nodes 3 --heap 2g --processors 3" \
      bin/bench-availability run rolling-restart /tmp/availability \
      --profile production --shards 20 --listings-per-shard 60000 --rate 2500

`NODE_HOME` runs the nodes of another release. Each cell has two runs, and the four clusters of a row ran at the same time.
Warm, this release held 7,700 operations/s, and release 0.3.0 held 5,900 and 6,800. So the load is a third of the capacity, and a sixth in `first-traffic`,
although the targets are for a half and a quarter. `first-traffic` ran without the proxy, with a generator that was itself cold, and with the `--warm-up` that nodes on separate machines get.
A second is over the bound if it has a failure or a p99 above 100 ms.

| case and target | figure | this release | release 0.3.0 |
|---|---|---|---|
| `rolling-restart`, gated by `/_ready`: no failed request (met), and every 10 s within the bound (**not shown**) | start until ready | 13 s | 22 s |
| | failed or partial requests | 0; 0 | 0; 0 |
| | seconds over the bound, of 110 | 6; 6 | 7; 5 |
| | slowest request | 0.31; 0.18 s | 0.27; 0.42 s |
| `restart-all`: no served request over 1 s, and within the bound 20 s after green (both **missed**) | kill until green | 15.5 s | 25 s |
| | operations refused with a 429 | 1,779; 2,333 | 5,795; 4,016 |
| | slowest served request | 2.3; 1.9 s | 4.9; 4.1 s |
| | last second over the bound, after green | 25 to 35 s | 35 s or later |
| `first-traffic`, 5 s after a load, at 1,250 operations/s: no failure, and within the bound after 5 s (both **missed**) | operations refused with a 429 | 1,911; 1,664 | 2,121; 1,984 |
| | slowest served request | 4.9; 4.1 s | 5.4; 5.4 s |
| | last second over the bound | 20 to 30 s | 20 s or later |

The table was measured with a fixed warm-up of 10 s, before shared indexes survived a restart and before the warm-up compiled the vector kernels. Those three cases have not been repeated by the same method.
On a slower, shared machine at 2,000 operations/s, the first traffic after a load had 5,585 refusals and a slowest request of 4.7 s before those changes, and 1,585 and 1.6 s after them, in one run each. That still misses the targets.

## A full node

    NODE_CPUS=0-3 bin/bench-full-node prepare /tmp/full-node
    NODE_CPUS=0-3 DURATION_SECONDS=120 bin/bench-full-node run /tmp/full-node

One data node with 4 cores and a 4 GB heap has 150 copies of 170,000 listings, in 6 indices without replicas. It is killed and started, and then gets 625 searches of 25 shards and 750 writes a second.
Those are the shard searches and writes of one of 400 nodes at 2.5 times the peak. The node also coordinates and fetches every search, but replicates nothing. Its files were in the page cache.
The machine was shared and busy, and its load fell from the first run to the third. The builds differ slightly, and the first run took 60 s.

| target | figure | three runs |
|---|---|---|
| serving 15 s after the start: **missed** | start until `/_ready`, of which about 13 s are the warm-up | 19.8; 18.4; 18.3 s |
| | start until the shared indexes serve all copies | 23.4; 25.3; 22.5 s |
| | refusals in the first 20 s of traffic | 3,041; 1,534; 361 |
| within the bound: met in the third run | seconds over the bound after those 20 s | 9 of 40; 7 of 100; 3 of 100 |
| | refusals after those 20 s | 0; 285; 0 |
| | search and write p99 after those 20 s, in the third run | 19 and 51 ms |

Warm, the node uses 1.2 cores and about 2 GB of its heap. The longest collections took 0.44 s in the second run and 0.11 s in the third, where most of that was system time.
That points to the first use of the heap's pages, which `-XX:+AlwaysPreTouch` moves to the start; it was not tried here.

## Slow nodes

    CLUSTER_OPTIONS="--masters 1 --data-nodes 3 --heap 3g --processors 2" \
      bin/bench-availability run periodic-stop /tmp/availability --profile unique --rate 2500

The nodes share 6 cores. The script prints the highest p99 of a second in each 10 s, which is an upper bound of that window's p99.
The figures are from one run each.

| fault | target | measured |
|---|---|---|
| `periodic-stop`: one node stopped for 600 of every 700 ms | searches within 100 ms throughout, writes after 30 s | No request failed, and writes recovered after 18 s. Search p99 was up to 229 ms in the first 10 s, and three later seconds reached 240 ms: **missed**. |
| `slow-fsync`: one node's fsync takes 1 s | the same | No request failed, and writes recovered after 17 s. Search p99 was up to 239 ms in the first 10 s, and two later seconds reached 144 ms: **missed**. |

On several machines, start the nodes with `wulan cluster start` and the [generators](../../docs/reference/benchmark.md#several-generators) with
`--json`. Run `bin/bench-availability inject FAULT DIR` on the machines that the fault is to hit, and pass the merged result to
`bin/bench-availability report`.

## Stops and partitions

    bin/bench-failover --dir /tmp/failover --rate 300 --runs 2 \
      --faults STOP_DATA_NODE,CUT_MASTER_PAIR,KILL_MASTERS_DATA,RESTART_WITHOUT_TWO

The cluster has 3 masters and 4 data nodes, and each fault lasts 12 s. These figures are of release 0.3.0. The first two faults ran on a shared 32-core machine at a load of 35 to 64.

| fault | figure | target | two runs |
|---|---|---|---|
| SIGTERM of a data node | longest write wait; longest refresh; next acknowledged metadata change | 1 s | 0.05, 0.08 s; 0.03, 0.03 s; 0.43, 0.29 s |
| only the elected master cannot reach both copies of a shard | longest write wait | 10 s | 4.9, 4.8 s; 186 and 192 searches were partial, measured without the [searches of offline nodes](../../docs/reference/search.md#shard-accounting) |
| all masters and one data node are killed | partial searches | 0 | 0, 0 |
| all nodes are killed, and one master and one data node stay away | new master | 10 s | 5.7, 5.1 s |

## Background work

`bin/bench-background` runs `wulan bench` on nodes that have their own cores, and times an event under that load. `bin/bench-rebuild` times a rebuild
on any number of machines. Each row below is one run on a busy virtual machine (AMD EPYC) with one shared disk and loopback, 2 cores and a 2 GB heap for each
node, and default settings. No run had a wrong answer or a lost write, and no request was refused during an event. Pairs are search / write p99 in ms.

    export CORES_PER_NODE=2
    bin/bench-background rebuild DIR --profile large --indices 1 --shards 1 --listings-per-shard 32000 --listing-bytes 294000
    DATA_NODES=5 bin/bench-background rebuild DIR2 --profile production --listings-per-shard 25000 \
      --index-setting unassigned.node_left.delayed_timeout=35s

| rebuild, at half of the highest rate | operations/s | starts after | copies take | before the loss | after the loss | during the copies |
|---|---|---|---|---|---|---|
| one shard, 5.4 GB with its catch-up, among 3 nodes | 250 | 18 s | 56 s | 13 / 59 | 10 / 46 | 12 / 64 |
| 40 copies of `production`, 0.5 GB, among 5 nodes | 1,000 | 36 s, as set | 4 s | 19 / 29 | 31 / 59 | 89 / 150 |

- The large copy moved 96 MB/s, its catch-up included, and met the target of 1.2 times the search p99. At that rate, a copy of 25 GB is green 276 s after the loss,
  against a target of 300 s. That is an extrapolation.
- With `production`, the target of 1.3 times the p99 is missed. Each node is both a source and a target, and the JIT compiler took half a core of its two
  meanwhile, because a process's first file copy deoptimizes the network and replication code. The searches themselves used no more CPU time.
- The figures omit the time in which a new copy loads its segments and applies its backlog before it joins, because the measured build lacked both steps. Without them, writes waited 2 s when the large copy became active.
- Shards of 25 GB, a large merge, a real network, a node with 60 large copies, and a memory limit below the data have not been measured.

The large shard, without a replica, was then collected and backed up beside 2,000 operations/s on another index:

    INDEX=bench-large-0 RATE=2000 bin/bench-background collection,snapshot DIR --profile market --indices 1 --shards 6 --listings-per-shard 10000

| event | time | result |
|---|---|---|
| a collection from 4.5 to 3.5 GB, and one from 3.5 to 2.9 GB | the second, 56 s | The directory grew by 2.5% and 2.6% at its peak, against a target of 10%. The effect on p99 is unknown, because the nodes were still compiling. |
| a snapshot of 2.9 GB | 26 s | p99 was 41 / 85, against 20 / 60 before and 28 / 71 after. The target of 1.2 times is missed. |

# The full node count before the last round of 0.4.0

These are the figures of the [second run](../decisions/scale.md#the-second-run) on 403 nodes, and those of release 0.1.0 for overload, memory and TLS. The comparison with OpenSearch is in
[Performance](../../docs/measurements/performance.md), and recovery rates are in [Replication](../../docs/internals/replication.md).

All runs used AMD EPYC virtual machines on shared hosts, whose speed varied by up to a factor of 2. Their
network was a user-space tunnel on the same cores, with round trips of 2 ms or more. Each figure is from
one run unless it says otherwise.

## 403 nodes and 24,000 copies

**The cluster serves 60,000 updates/s and 25,000 searches/s at a p99 of 1 s, so it misses the target of 100 ms. No rate that was tried held that bound for longer than 20 s.**
None of 79 million operations got a wrong or stale answer. After a final power loss of all nodes, 10.9 million listings and 2,024 searches equalled the generators' model, so no acknowledged write was lost.

Three masters ran on 4-core machines, and 400 data nodes on 50 8-core machines in three zones, with default options and no TLS. The 120 indices had 100 shards, one replica and 10.2 million listings at first.
Ten generators sent to all data nodes in turn, except to those that were about to be stopped or cut off. An eleventh sent 200 operations/s to all nodes throughout, and counts only for correctness.

    bin/wulan cluster start --dir DIR --masters 0 --data-nodes 8 --heap 2g --processors 3 --host HOST \
      --name-prefix HOST- --zones ZONE --master-addresses M0,M1,M2 --insecure
    bin/wulan bench --urls URLS --profile wide --indices 120 --shards 100 --mix 12:5:0 --duration 2h --warmup 0 --timeout 30s \
      --generator-index I --generator-count 11 --control-file control.json --interval-log log.jsonl

**Other tenants took 0.5 to 1.0 of a machine's 8 cores on average, and 3 to 6 cores on the worst few, which changed from minute to minute.** Those machines also dropped packets.
In 21 minutes, the master marked running nodes offline 145 times, and health was yellow for 70% of the time. The four worst machines were drained after the first traffic, so the later figures are for 368 nodes with shards.
The shards are small, so the figures measure coordination rather than the search of full shards. A run on 200 cores was not tried.

### Load

Latencies are in milliseconds. CPU time is that of the data machines, and the first figure includes the tunnel. A search asked 5.9 nodes, weighted by traffic.

| operations/s | measured for | search p50, p99 | write p50, p99 | refused (429) | CPU ms an operation: all, JVMs | stolen cores: mean, worst |
|---|---|---|---|---|---|---|
| 30,000 | 40 s | 13, 234 | 22, 256 | 0 | 4.5, 3.1 | 1.0, 3.8 |
| 30,000, its best window | 10 s | 10, 71 | 20, 97 | 0 | 4.2, 2.8 | 0.8, 4.1 |
| 42,500 | 30 s | 12, 106 | 23, 159 | 0 | 3.6, 2.4 | 0.9, 4.3 |
| 60,000 | 30 s | 17, 639 | 29, 1,286 | 0.01% | 3.2, 2.2 | 0.8, 4.0 |
| 85,000 | 300 s | 38, 1,024 | 47, 905 | 0.6% | 2.8, 1.9 | 0.8, 4.0 |
| 85,000, its best window | 10 s | 27, 215 | 39, 223 | 0 | 2.7, 1.8 | 0.6, 3.6 |

The 300 s at 85,000 also had 425 other failures. An operation then sent 11.7 packets from the data machines, against a target of 8, and its JVM time misses the target of 1.0 ms.
The busiest node used 2.6 times the mean CPU time of the nodes with shards, and no sampled thread used over a third of a core. A node's collector paused it once in 3 s, for a median of 29 ms and a p99 of 175 ms.

| threads at 85,000 | `client` | `data` | `search` | `sync` | compilers | collector | `refresh` | `control` | all |
|---|---|---|---|---|---|---|---|---|---|
| cores | 65 | 43 | 19 | 6 | 5 | 5 | 5 | 3 | 159 |

### Faults

| fault | operations/s | result | target |
|---|---|---|---|
| a data node is killed | 42,500 | The slowest write of the first second took 0.45 s, and none failed. One took 1.75 s two seconds later, for an unknown cause. | 1 s |
| a machine falls silent | 85,000 | The slowest write of that second took 1.3 s, against 0.7 s before. Health was green after 81 s. | 1.2 s |
| the 150 s of its loss, rebuild and return | 85,000 | The p99s were 1.1 and 1.0 s, 1.0% of the requests were refused, and 1,344 failed otherwise. Health was red for 0.5 s, when the master evicted another node. | within the bound |
| a zone and the master are cut off for 25 s | 42,500 | Write p99 was 3.8 s for the first second. **Health stayed red**, and 2.2% of the requests failed or were refused, because about 150 copies in the other zones were out of sync on slow nodes. No node of those zones was evicted in the failover. | 3 s, never red |
| the next mapping change | 42,500 | It took 0.3 s after the kill of a data node, 1.0 s after that of the master, and 2.8 s in the loss of the zone. | 1.5 s after a kill |

### Cold nodes

All nodes joined within 38 s of their start. Creating the indices and loading the listings took 50 s.

| event | operations/s | result |
|---|---|---|
| first traffic, on all 400 nodes | 30,000 | In the first 15 s, search p50 was 2.8 s and p99 11 s. There were 74,000 refusals in 60 s, and no other failure. The p99s were 190 and 310 ms after 75 s. Health was never red. |
| power loss on all nodes, and an immediate start | 42,500 | Every shard had a primary after 62 s, and health was green after 124 s. Search p50 was over 1 s until 75 s, and refusals lasted until 140 s. |

Both miss the target of 20 s. Compilers use about 110 of the 400 cores for the first 40 to 90 s, so raise the traffic gradually.

### Moves

The master's regrouping lowered the fan-out from 10 to 5.9, and finished during a pause of the traffic. A first drain of 32 nodes took at most 61 s at 30,000 operations/s, with p99s from 0.1 to 1.7 s in windows of 10 s.
A second one at 42,500 still had 2,200 copies left after 130 s, because the [pace](../../docs/internals/placement.md#pace-of-moves-and-hand-overs) stayed low while other machines were slow. In the minute after the zone's return, the p99s were 1.8 and 1.5 s.

## Overload

Release 0.1.0 ran three data nodes and three masters on 4 cores, for 15 s at each rate. No node was evicted or ran out of memory.

| profile | highest rate tried within the bounds | offered | goodput | p99 of those served |
|---|---|---|---|---|
| `market` | 3,000/s | 12,000/s | 10,729/s | 1.3 s |
| `wide` | 4,000/s | 8,000/s | 7,276/s | 1.4 s |
| `full-shards` | 2,000/s | 8,000/s | 6,807/s | 1.3 s |

The rest got 429. [Overload](../../docs/reference/overload.md) describes the present admission, and has its figures.

## Memory

One hour of `market --constant-size` (160,000 listings) at 800 operations/s on two data nodes with 1 GB heaps,
on release 0.1.0: 2.9 million operations, none failed or wrong. A node's WAL stayed at 285 MB, its files between
46 and 87, and its descriptors level. The heap after a full collection stayed between 72 and 119 MB.

Four shards on four data nodes (two copies each), at 600 operations/s:

| listings in a shard | live heap of a node | its shard files | search p99 | write p99 | sale gone p99 |
|---|---|---|---|---|---|
| 170,000 | 104 MB | 245 MB | 10 ms | 23 ms | 69 ms |
| 1,700,000 | 624 MB | 3,700 MB | 17 ms | 75 ms | 206 ms |

## TLS

On release 0.1.0, mutual TLS between nodes and authenticated HTTPS cost 9 to 11% more CPU time on `market`: 1.82, 1.74 and
1.67 cores without, against 2.01, 1.90 and 1.86 with, compiler threads excluded. Each pair is two 3-node
clusters at 1,500 operations/s, running at the same time on one machine.

# Release 0.4.0 on 400 nodes

**On 400 cores, the cluster serves the peak of 60,000 updates/s and 25,000 searches/s with a p99 of several seconds, and refuses 1.9% of it. No rate that was tried held the bound of 100 ms.**
None of 67 million operations got a wrong or stale answer. After a power loss of all nodes, 19 million listings, including every edited one, and 2,208 searches equalled the generators' model.

The [journal](../decisions/where-the-time-goes.md) shows where the time goes, and [Performance](../../docs/measurements/performance.md) has the figures of four nodes.

## Method

Three masters ran on 4-core machines, and 400 data nodes on 50 8-core machines in three zones, with default options and no TLS. The 120 indices had 100 shards, one replica and 72 million listings,
which is 3.6% of Wulan Market. Twelve generators sent to the data nodes in turn. All figures are from one run.

    bin/wulan cluster start --dir DIR --masters 0 --data-nodes 8 --heap 2g --processors 3 --host HOST \
      --name-prefix HOST- --zones ZONE --master-addresses M0,M1,M2 --insecure
    bin/wulan bench --urls URLS --profile wide --indices 120 --shards 100 --listings-per-shard 6000 --mix 12:5:0 \
      --duration 1h --warmup 0 --timeout 30s --generator-index I --generator-count 12 \
      --control-file control.json --interval-log log.jsonl

The machines were AMD EPYC virtual machines on shared hosts, whose speed varied by up to a factor of 2, and their network was a user-space tunnel on the same cores.
**Other tenants took 3 to 5 of the 8 cores of the worst few machines, which changed from minute to minute.** The master marked a node as slow about 330 times in 25 minutes, and a running node as offline about 25 times.

## Load

Latencies are in milliseconds. After the first row, the seven busiest indices had their [advised replicas](../../docs/internals/placement.md), which added 900 copies, and the master had regrouped shards during a pause of 110 s.
The column *network* is the p99 of three pings in a row between random machines, which is the least that a write needs.

| operations/s | clients use | measured for | search p50, p99 | write p50, p99 | network | refused (429) | cores: JVMs, tunnel and others, stolen |
|---|---|---|---|---|---|---|---|
| 85,000, with one replica and still compiling | any node | 40 s | 1,630, 10,224 | 459, 7,864 | 1,130 | 12% | 243, 72, 39 |
| **85,000** | any node | 300 s | 177, 8,323 | 153, 5,603 | 2,626 | 1.9% | 202, 80, 37 |
| 85,000 | ready nodes | 42 s | 176, 1,139 | 154, 942 | 496 | 2.1% | 210, 70, 30 |
| 30,000 | ready nodes | 40 s | 31, 207 | 39, 287 | 126 | 0 | 128, 64, 48 |
| 15,000 | ready nodes | 40 s | 18, 102 | 22, 164 | 99 | 0 | 110, 49, 43 |
| 8,000 | ready nodes | 40 s | 11, 77 | 14, 149 | 89 | 0 | 62, 37, 39 |
| 3,000 | any node | 42 s | 14, 79 | 16, 101 | 52 | 0 | 36, 22, 41 |

A node that is marked as slow still coordinates its clients' requests, so let the load balancer follow [`/_ready`](../../docs/guide/operations.md#check-a-node). That excluded about 23 nodes.
At 30,000 operations/s, sampled requests that touched none of the six worst machines had p99s of 84 and 76 ms.

The 300 s at the peak also had 1,713 other failures. An operation took 2.4 ms in the JVMs and sent 17.6 packets, against targets of 1.0 ms and 8, and a search asked 11.7 nodes. A run on 200 cores was not tried.

## Faults

These rows are at 42,500 operations/s, where the p99s without a fault were 0.3 to 1.1 s. Clients avoided the failing nodes and three slow machines.

| fault | result | target |
|---|---|---|
| a data node is killed | The write p99 of that second was 0.59 s, as before it. **Two shards were red for 32 s,** until the node was back. | 1 s, no failure |
| a machine falls silent for 95 s | The write p99 of that second was 0.83 s, against 0.47 s. **A shard was red until the machine returned,** because its other copy was out of sync on a slow node. In 120 s, 0.07% of the requests failed, were refused or were partial. | 1.2 s, no failure |
| its rebuild | It began after 60 s. Of 633 copies, half were rebuilt after 67 s and 90% after 79 s. The p99s were 1.5 and 0.8 s meanwhile. | within the bound |
| a zone and the master are cut off for 25 s | Health was never red, but **the slowest write took 14 s,** and 4.8% of the requests were refused. The election came after 2 s, the promotions after 6 s, and the last removals of copies after 10 s. | 3 s, never red |
| that zone returns | Health was green after 57 s. In the first minute, the p99s were 4.8 and 0.8 s, and 0.9% of the requests were refused. | within the bound |
| 32 nodes are drained | Their 1,852 copies moved in 70 s, and the fan-out rose by a tenth. The p99s were 0.9 and 1.1 s, against 0.3 and 0.4 s before, and 0.2% of the requests failed or were refused. | within the bound |
| the next mapping change | It took at most 0.35 s after the loss of a node or a machine, and 7.7 s in that of the zone. | 1.5 s after a kill |

## Cold nodes

All nodes joined within 57 s of their start. Creating the indices took 20 s, and loading the listings about 120 s.

| event | operations/s | result |
|---|---|---|
| first traffic | 20,000 | In the first 10 s, search p50 was 1.4 s and p99 12 s. There were 51,000 refusals in 70 s, and no other failure. |
| power loss on all nodes, and an immediate start | 42,500 | Every shard had a primary after 74 s, and health was green after 110 s. Search p50 was over 1 s until 110 s, and 2.7% of the requests were still refused after 140 s. |

They miss the targets of 20 s until the bound holds, and of 60 s until health is green. Compilers use 70 to 110 of the 400 cores for the first minutes, so raise the traffic gradually.

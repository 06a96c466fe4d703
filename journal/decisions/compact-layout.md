# Two mirrored groups for an index of small shards

## Problem

A node request costs about 0.4 ms whatever it searches, and a search on 400 nodes asked 11.7 nodes. The placement model, driven with the allocator of release 0.4.0, showed why:

| cause | evidence |
|---|---|
| Every index started as a grid of 10 by 10, and merged after a minute of traffic. | 20 nodes: a fan-out of 10.0 until 40 s, 8.9 at 60 s and 7.2 at 90 s. That is the step in CPU time between young and old indices. |
| Merging moves most copies, at the pace of moves. | 400 nodes: 9,600 moves, and still 8.1 at 90 s. |
| A cold or overloaded cluster does not regroup. | 20 real nodes that were short of CPU time were still at 10 after 113 s. |
| A merged group had to stay below 0.64 of the mean load, and an index below half of the mean load never merged. | 20 nodes settled at 10, 3, 3, 2, 10 and 10 nodes, in the order of their load. |
| The model counted 20 to 105 µs for a shard, which the shared index had made 3 to 20. | [Scale](scale.md#the-cost-model-and-the-shared-index) |

## Decision

The direction is reversed. An index starts in two groups, and only busy ones are split, so few copies move. [Placement](../../docs/internals/placement.md#compact-indices) has the rules.

- **Mirrored groups.** A hedge or an avoided node costs one request, for exactly the members of the other node's shared index. In a grid it costs ten, each for a subset.
- **Size decides the layout.** Mirroring gives a lost group one source, which is acceptable up to 8 GiB. Beyond that the index moves to the grid, while its shards still have under 1% of the real site's 25 GB.
  [An earlier entry](request-cost.md#the-cost-depends-on-the-shard) rejected large initial groups because they would be split at full size; that assumed that only searches trigger a split.
  After that move, 400 nodes have no repeated pair, and a lost node is rebuilt from 60 sources on 60 targets, as before.
- **A whole index is planned at once,** from the routing alone. The local merges that formed large groups stalled on their capacity checks, and now only serve grids.
- **The limit is both absolute and relative.** Half of a node's processors alone would leave the busiest index whole until the peak arrives. So three times the mean load also splits. Only a group below the mean merges, so no cycle of day and night moves a copy, and an election forgets nothing that matters.
- **Writes count,** because they are the larger part of a small shard's load: 7 µs for each search of a copy, against 3. The master derives them from the primaries' sequence numbers.

The costs are 250 µs for a request on its data node, 3 µs and 0.1 ns a document for a shard, and 150 µs for a write on each copy. They are estimates from earlier profiles, and were not measured again. Median search latencies cover an underestimate.

| option | outcome |
|---|---|
| Start with three or four groups | Computed: the hottest node starts at 1.4 or 1.2 cores instead of 1.9, but every idle index keeps one or two more requests, or half of all copies move. |
| One group | A node has 60 copies on average, so 160 of 400 nodes would be empty. Not built. |
| For large shards, one copy set in four groups and the other on 25 nodes | Computed: a fan-out of 4, but 25 for each index that has lost a group, for the 95 minutes that gathering 625 GB takes. After the loss of a zone the mean is 11, so the cluster could be no smaller. Not built. |
| All primaries of a group on one node | Not built. It saves about 3% of a bulk's cost by computation, and unbalances the pair. |

## Result in the model

Three zones, 60 copies and 62.5 searches and 150 writes a second for each node, Zipf traffic, one seed, after 300 s. Both allocators are scored with the costs above, in cores of the data nodes, without coordination.

| nodes, nodes on a host, documents a shard | fan-out: old, new | cores | hottest node | hottest host | copies moved |
|---|---|---|---|---|---|
| 20, 20, 500 | 6.8, 2.0 | 3.4, 1.9 | 0.21, 0.20 | | 490, 0 |
| 80, 8, 6,000 | 7.1, 3.6 | 14.3, 9.9 | 0.27, 0.30 | 1.56, 1.10 | 2,330, 152 |
| 400, 8, 6,000 | 6.3, 4.1 | 66.5, 52.9 | 0.91, 0.97 | 1.85, 1.33 | 9,600, 1,068 |
| the same at 30 s | 10.0, 4.1 | 89.5, 52.9 | 1.34, 0.97 | 3.90, 1.70 | 0, 572 |
| the same with the advised replicas | 7.2, 4.2 | 87.8, 56.3 | 0.41, 0.63 | 2.67, 1.41 | 14,620, 2,306 |
| 400, 1, 170,000 of 66 MB | 12.8, 6.8 | 148, 110 | 1.06, 1.13 | | 2,610, 1,274 |

The advice was 14 more replicas for six indices, and is now two for the busiest one. A copy moves in a second in this model.

## Result on 20 real nodes

Two sets of 6 indices with 100 shards of 500 listings were on the same 20 processes: one with `group_size` 10, which is the old young layout, and one with the default. 1,700 operations/s alternated between them, in windows of 9 s on 12 cores.
That is 40% of the peak's share, because the machine had no more. The times are CPU ms for each operation, without the compilers, which still took 0.5 to 4.6 cores.

| windows | groups of 10 | compact |
|---|---|---|
| without steal time | 4.24, 3.89 | 3.08, 2.48, 2.54 |
| with 2 to 7 of the 12 cores stolen | 3.38, 2.83, 3.57, 2.98, 3.23, 3.45, 3.11, 3.38 | 2.38, 2.53, 2.71, 2.95, 2.69, 2.79, 2.92 |
| nodes asked by one profiled search | 10 to 26 | 2 or 3 |
| refused operations | 22,817 | 3,077 |

The compact set was cheaper in all ten pairs, by 1.38 and 1.57 times in the two without steal time. The others understate the gain, since refused searches cost little. No answer was wrong, and no write was lost.
A second run at 2,550 operations/s had under 2 cores stolen. Its pairs were 3.04 and 2.67, 3.35 and 2.55, 2.86 and 1.77, 2.23 and 1.98, 3.27 and 2.41, and 3.10 and 2.13: a gain of 1.13 to 1.62, with a median of 1.34.
It refused 20,586 and 8,807 operations. Neither layout held the latency bound in either run, on cores that the compilers and the other layout's backlog filled.
The idle work of 2,400 copies is in both columns, so the absolute times say nothing about the target.

**A split** ran once on 8 cold nodes without replicas, on 4 saturated cores. It began about 30 s after the traffic, and had not ended 40 s later. All answers were right. A split on a cluster with idle cores has not been timed.

## What went wrong

| first version | effect | change |
|---|---|---|
| Balancing ran beside the first splits. | It emptied the hosts of the busiest index: 5,800 moves, and 7,800 in another run. | It waits for pending splits, and moves few compact groups at a time. |
| Added replicas ignored hosts. | One host had 3.7 cores of load, against a mean of 1.1. | They use the costs of the planner: 1.4. |
| A split waited for the pace, for queued rebuilds and for a warm cluster. | Found by reading, after a rehearsal had marked hot nodes as slow: the overload would have blocked its own remedy. | It waits for none of them. |
| Writes counted only from their second window. | Without them no split seemed to help, so the first one came 10 s late. | They count at once, up to the typical share beside the searches. |
| Loads under 0.1 cores and the latencies of cold nodes were ignored. | Two cold real nodes refused searches for about a minute beside six idle ones, since refused searches are not measured. | The floor is 0.02 cores, and cold nodes count. |
| An index counted as outgrown if most of its shards were mirrored. | An election during the move left it on scattered nodes. | Any set of nodes that shares over ten shards counts. |

## Costs elsewhere, and what is left

- **The busiest indices are on four nodes for their first 20 to 40 s of traffic.** At the full peak the model's hottest node has 1.9 cores then, against 1.3 in the grid.
- **A lost group is rebuilt from the one node that also takes all of its searches,** four copies at a time.
- **A bulk load into one index starts on four nodes,** and an expensive search runs on two threads instead of ten.
- **An existing cluster moves nearly every copy of its searched small shards once:** 22,700 of 24,000 in the model, at the pace that its clients tolerate. A cluster whose shards all outgrow the limit does so too, with rounds of planning of up to 0.4 s.
- **Nodes have 50 or 100 copies,** where they had 50 to 70.
- **The three busiest indices send two thirds of the requests that remain.** Each of their nodes gets half of their searches at any group size, so only replicas or a cheaper request relieve it.
- **Shards over 170 MB keep a fan-out of 10 or more.**
- In the simulator, a mirrored pair did not avoid a lossy link in 4 of 4 seeds if delayed messages could be overtaken, against 1 of 4 for a grid. With TCP's ordering, both did in all seeds.

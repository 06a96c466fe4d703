# Placement

## Problem

With copies spread one by one, a search of a 100-shard index on 400 nodes sends 100 requests, and a
request costs about as much CPU as a shard search. Grouping shards lowers that, but concentrates the
load of a busy index, and load is unknown when an index is created.

## Layouts

`FullScalePlacementTest` drives the production allocator: 400 nodes, 3 zones, 120 indices of 100 x 2
copies, 25,000 searches/s, Zipf(1) in an order unrelated to creation. Load is thousands of shard searches
plus node requests a second. This is a model with one seed, not a cluster.

| layout | fan-out | mean load | hottest node | worst of losing one of the 5 hottest | copies moved |
|---|---|---|---|---|---|
| spread | 100 | 12.5 | 18.9 | 21.3 | 0 |
| mirrored, groups of 10 | 10.0 | 6.9 | 40.8 | 55.4 | 0 |
| grid, groups of 10 | 10.3 | 6.9 | 38.2 | 48.2 | 0 |
| load-sized grid | 32.4 | 8.3 | 12.8 | 13.3 | 2,595 |

The load-sized grid needs a third less total work than spreading, and its hottest node has a third less
load. Its cost: until a minute of traffic has been measured and the busiest indices are split, it is
the fixed grid, whose hottest node has twice the load of spreading.

The fixed grid beats mirroring by less after a loss than the design expected. The model's copy choice
ignores queues, so after a row is lost it mostly takes all the columns. The coordinator also avoids busy
nodes, which the model does not credit to any layout.

On a real 4-node cluster (`wide`, 400 listings a shard, 1 update to 2 searches, 600 operations/s, shared
and saturated machine) no gain could be seen. CPU seconds per 1,000 operations in alternating 12 s runs
were 4.04, 3.84, 3.38 for the grid and 3.76, 3.84, 3.46 for spreading; JIT warm-up outweighs the one or
two requests saved. The grid has not been timed on a large real cluster.

## Choices

- **Initial size.** Starting at 10 and splitting moves only the few busy indices. Starting spread and
  merging would move nearly every copy. Sizing by the number of existing indices looks good only when
  the busiest index happens to be created first, so it was not built.
- **Zones.** Rows and columns in disjoint zones do not fit 3 zones of 2 nodes. The planner instead fills
  nodes zone by zone, always with the shards that have the fewest copies. That is even for any node
  count, and leaves some columns ragged (fan-out 10.3).
- **Repeated node pairs** need no penalty term: random ties among the emptiest nodes give a lost node 51
  different sources for its 60 copies.
- **Regrouping by local steps** (split, merge, move a group) instead of planning an index anew, because
  a new plan after one node loss can move all 200 copies. Merges stay within one color of the graph of
  groups that share a shard, which keeps one copy set a cover. Nothing merges above a size that splits.
- **Load is a count of shard searches** for each index, not CPU time, and is assumed to fall evenly on
  the copies. That assumption is the main remaining error: the hottest node is 1.5 times the mean.

## The hottest node, step by step

| step | hottest node | |
|---|---|---|
| first version | 14.9 | Its groups served twice their share: a search always takes the larger of two unequal groups |
| sizes rounded to 1, 2, 5 or 10 | 15.4 | No gain alone. The busiest nodes still had groups of 5 beside groups of 3 and 4 |
| no partial moves between groups of one index | 15.4 | Wrong guess at the cause; kept because it is simpler |
| a whole copy set in one zone | 13.7 | Rejected: nodes started with 50 to 70 copies instead of 60 |
| a shard's two copies never change zones at once | 12.8 | The cause. Both could plan the same zone, and the second move was dropped when it started |

## Rebuilding

| event at full count | result |
|---|---|
| place 24,000 copies | grid 0.10 to 0.25 s (0.54 s on a cold JVM), spread 0.6 to 2.5 s; includes the shard supervisor and applying the deltas |
| lose a node with 60 copies | all 60 start at once, from 51 sources onto 60 targets; one recovery's duration restores redundancy |
| lose a zone of 134 nodes | no shard unavailable; 8,040 recoveries in 16 rounds of at most 4 a node; 0.8 s of master CPU; 90 or 91 copies a node |

"Idle targets first" alone is wrong on 4 nodes: when one returns with an empty disk, its copies would
go to the three full nodes and then move again. So when a quarter of the allowed nodes are below the
mean, only those are used. The wiped node then gets exactly its own copies back, and the grid is intact.

## Checked on real processes

With 12 one-shard indices under Zipf load on 4 nodes, the two busiest were moved onto one node by hand.
The master moved one of them away within 16 s of rebalancing being enabled, with no wrong answer.

## Known limits

- A rebalancing round is linear in the number of groups. It runs at most once a second, and every 10 s
  when the state has not changed. Everything else costs time proportional to the change.
- Measured loads are forgotten in an election. Nothing is regrouped until they are measured again.
- Nodes with the busiest groups hold as few as 6 copies, and others 75, against a mean of 60.
- On up to 8 nodes groups are never merged, so a rebuild can leave a search with one more node to ask.

## Second round: partners, bytes and replacements

At the full count, replacing 340 lost copies moved 1,457 and left the hottest index on 34 nodes instead of 20. A cold
replacement was given the hottest group, a node's 60 copies had only 51 partners, and primaries never moved back. On three
nodes, adding one with a small disk filled that disk. All figures below are from the model, with one seed.

### Distinct partners

I had written above that repeated pairs need no penalty. With 51 sources for 60 copies, nine send two shards, which doubles
the time of the rebuild.

| option | outcome |
|---|---|
| Swap groups until no pair repeats | 20 moves of 25 GB for each pair. Not built. |
| Fixed blocks of 10 nodes, each paired with 6 others | Exact for 400 nodes in whole blocks, and wrong after the first loss. Not built. |
| **Choose rows and columns in turn, each the emptiest node that has none of its partners yet** | No repeated pair. It needs the freedom to take a node that is one group fuller than the emptiest, so some nodes end with 50 or 70 copies. Rebalancing evens out all but two, with 100 moves of new shards. |

Later moves and splits refuse a target that would repeat a pair, also with the moves that are only planned. After resizing for load there
is still none, and the hottest node is at 28.5 instead of 27.6. Placing 24,000 copies takes 0.4 to 0.9 s instead of 0.1 to 0.25 s, on a busier machine.

That refusal exposed a dependence on the order of equal nodes: a new master tried 16 other targets, found one, and moved 10
copies. Ties are now broken by node ID.

### Replacing a node

The extra moves came after the rebuild. It scatters the copies, and the rebalancer then merged them into other nodes, evened out those
nodes, and undid that when the replacement came.

| option | outcome |
|---|---|
| Rebuild each group on one node | Ten times as long. |
| Recognize scattered copies by their group size, and gather them | Survives an election, but cannot tell a stray from a split group, nor restore a cluster of five. Not built. |
| **Remember which copies the node had, hold other moves, and give exactly those to its replacement** | Chosen. After an election or an hour, ordinary rebalancing takes over. |

`NodeReplacementTest` loses the busiest machine under traffic, and replaces it 5 minutes later:

| nodes | lost | moved by the rebuild | by the refill | fan-out before, between, after | standard deviation of primaries before, after |
|---|---|---|---|---|---|
| 400 | 35 | 35 | 35 | 14.25, 14.72, 14.25 | 3.99, 3.98 |
| 400, 8 on a machine, small shards | 490 | 490 | 490 | 5.72, 5.85, 5.72 | 8.68, 8.66 |
| 40 | 65 | 68 | 68 | 13.08, 13.88, 13.08 | 2.66, 2.68 |
| 5 | 40 | 40 | 40 | 3.10, 3.00, 3.11 | 0, 0 |

The second row first moved 553 and 1,166. I blamed rebuilds onto nodes that already had the index, and preventing that changed
nothing. The cause was that any node with few copies counted as a replacement, so two old nodes took the places of lost ones. Only a node
that has never been filled counts now.

### Few streams at a time

Lowering `node_concurrent_recoveries` to 2 made the regrouping of small shards miss its 300 s in the model, because those copies
wait for messages and not for bytes. So the setting stays 4, and a copy of 64 MiB or more counts as two.

### Primaries

A field in the routing that names the preferred primary would survive an election, but nothing needs it to. The master
answers each node's report of sizes with up to four hand-overs instead, which costs time in proportion to that node's copies.

### Found on real processes

A move whose source was killed started again from nothing. Its source had been offline, so the move counted as the rebuild of a copy
whose node had returned, and was cancelled. Now only a copy that began to leave on a failed node counts as rebuilt.

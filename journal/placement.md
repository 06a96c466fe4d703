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

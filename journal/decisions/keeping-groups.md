# Keeping groups through drains and rebuilds, and moving less

All figures are from the placement model (`PlacementBenchmark`: 400 nodes, 24,000 copies, Zipf traffic, one seed). None is from a real cluster.
The current ones are in `docs/internals/placement.md`.

## Problem

On 403 real nodes, draining 8% of the copies raised a search's fan-out from 4.6 to 12.8 for an hour. Every copy went to the node with the fewest shards of
its index, and an open vacancy stopped all merges. Regrouping moved 18,700 copies, up to 391 at once, and a returning zone caused 4,000 hand-overs in 25 s.
Both took p99 to 0.3 to 0.9 s. The hottest node had 2.7 times the mean load.

## Groups

| option | outcome |
|---|---|
| Rebuild each lost copy on another group of the same copy set | No second move. But a row has 10 shards and only 9 other rows, pairs of nodes repeat, and a copy set of two groups has one target. Not built. |
| Recognize scattered copies by their size and merge them | This survives an election, and ordinary merges still do it then. It needs measured loads, and cannot tell two lost rows apart. |
| **Scatter large copies, then gather each former group from the vacancy's record** | Chosen. It costs up to one more move for each copy. |
| **Send a group to one node at once where scattering saves no time** | Chosen for drains, added replicas, groups of up to 512 MiB and the loss of a zone. |

An added replica had the same defect as a drain: its 100 copies went to 100 nodes. That is the usual state after a bulk load without replicas.

I first also allowed load moves during a vacancy, above 1.5 times the mean. The loss of 490 copies then moved 1,523, so they wait for the replacement again.

## The hottest node

With two copies, each node of an index gets half of its searches. The busiest index alone puts 2.3 times the mean load on a node in groups of 5, and would
still put 1.2 times on it in groups of 1, at a fan-out of 100 and twice that after a loss. So no layout reaches the targets with one replica, and the master advises more.

| step, with the advised replicas and shards of 170,000 documents | hottest node | after a loss |
|---|---|---|
| added copy sets in groups | 2.63 | 3.48 |
| a search continues at the shard with the fewest whole groups | 1.70 | 2.36 |
| a full target exchanges groups | 1.52 | 2.34 |
| a merge and a split rule changed; the new set got groups of 10 beside groups of 5 | 2.74 | 2.86 |
| new groups have the size of the current ones; ten times the samples | 1.79 | 2.21 |
| new groups stay in the blocks of a split grid; nodes above 1.35 try every target | 1.53 | 2.14 |

The first row was a surprise: the greedy cover was only right for two copy sets. With four sets of groups of 5, most groups of the other sets were still whole after
the first pick, so it mixed the sets. Some mixing remains, and is the main reason for the remaining miss. A copy set label in the routing would
remove it, and would also make merges exact. Mirroring the existing groups would too, but then one node takes over all searches of a lost group.

The first four rows have 420 samples of the busiest index, whose noise raises a maximum over 80 nodes noticeably. I chased part of that noise before I saw it.

On 300 nodes an index with three copy sets was half merged from 5 to 10, because few nodes had room, and its larger groups reached 2.6. Merges now have the lower limit of two copy sets, and one that has begun is finished.

Letting the four busiest nodes try every target did not end within 2,000 s. A node on an idle host counted as idle however busy it was itself, so it took groups and shed them
again. A target's own load now limits it too.

## Moving less

| step, shards of 850 documents and 8 nodes on a host | copies moved | fan-out |
|---|---|---|
| before | 21,420 | 5.6 |
| indices below half of the mean load keep their groups | 8,650 | 6.6 |
| a node may exceed its share by one merged group, so that merges finish | 19,440 | 5.9 |
| a load move must shift enough load for each copy; a host is relieved only above 1.25 | 11,270 | 5.9 |

About 6,700 of the last row are merges, and 3,500 to 4,000 even out the hosts. Merging one copy set at a time did not change that count, although I expected it to.
Merging only one copy set and steering searches to it would halve the merges. It was not built, because the other set would be cold at a failover.
Starting with large groups only shifts the moves to the sites with large shards.

## Pace

The median search latency that nodes already reported does not show a p99, and shows no writes. So nodes count their clients' requests over 100 ms, and the master
uses multiplicative increase and decrease on one rate for moves and hand-overs. A fixed share alone would hold a site whose requests are always slow at the lowest rate,
so the share is compared with a baseline, which is also learned at that rate. `MovePacingTest` drives the controller with a linear model of the effect.
The constants have not been tuned on real processes.

## Open

The cost model still counts 20 µs for each shard of a search. With the shared index that is too high, which splits the busiest groups and merges fewer than it could.
[A first attempt](scale.md#the-cost-model-and-the-shared-index) showed that searches must first keep to one copy set.

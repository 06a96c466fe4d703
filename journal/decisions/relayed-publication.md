# Relaying large deltas

## Problem

Every node gets every shard's routing, so a mass event costs nodes times shards. A zone's return took 22 MB/s of the master at 403 nodes, and by arithmetic 140 MB/s at 1,000.
The simulator had no bandwidth, so it showed none of this in its times. `bin/simulate scale` now queues deltas and snapshots on a link of 1 Gbit/s for each sender.

## Options

| option | outcome |
|---|---|
| A fixed tree, in which a node forwards before it applies | The fewest steps. But the largest delta follows the loss of a zone, when a third of the inner nodes are dead and not all are marked yet. Not built. |
| Publish the offline mark, and let each node derive the promotions | It helps only the failover, and makes every node run the master's rules in the same release. Not built. |
| **The master names a relay that has just reported the version** | Chosen. A relay is known to be alive, a dead receiver costs only an offer, and no acknowledgement passes through a relay. It costs one application of the delta for each step. |

The receiver fetches, instead of the relay pushing, so that it knows of a failure and can tell the master at once.

Two other paths sent the same bytes. A node that lacks a required version fetches it from a lease grantor after 25 ms, which for a new index is every node at once, so those
answers have a budget too. Snapshots went at 64 MB/s, and now go at 32, which lengthens the return of a zone.

Clusters of up to 32 nodes have no budget for deltas and no relay. A single large change of metadata would otherwise wait there for no gain.

## Results

`docs/internals/testing.md` has the figures. At 400 nodes the masters' bytes for creating all indices fell from 241 MB to 9 MB.

Creating 60,000 copies held the master's state thread for 7 s, of which a profile put three quarters in `DistinctGridPlanner`: it counted the repeated pairs of every
candidate, twice. It now stops at the first candidate without one, which gives the same grid.

The lease checker visited every process after every event, so a run of 1,000 nodes did not get through its second phase in 5 minutes. An event can break the rule only on its own
machine or by raising the acknowledged version, so it now checks all processes only then.

## Open

Data nodes could serve snapshots as they serve deltas. Each node still applies every change, which is most of the CPU time of a simulated zone loss.

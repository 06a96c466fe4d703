# A relay instead of a removal for a broken or lossy link

## Problem

When a primary and its replica were separated while both reached the master, their writes waited 3.0 to 4.5 s; the target is 1.5 s. Two timers caused that. The primary
removed the replica after 2.8 s, and a coordinator on one of the two nodes found a relay after 2.5 s. A link that only lost packets was never avoided.

## Options

| option | verdict |
|---|---|
| Shorten the chain of pings, heartbeats, report collection and removal to 1 s | Rejected on paper. The primary cannot tell a broken link from a pause of 1 s, so the master would have to confirm each pair. A wrong decision costs copies, and a lossy link would flap between removal and catch-up. |
| A node-wide link monitor on the control lane | Rejected on paper. It misses the failure of one connection, and the routers of the lanes would still be needed. |
| **Send the replication stream over the relays that calls already use, and choose them faster** | Chosen. A wrong decision costs one hop, so the thresholds can be 0.1 s. The shard keeps both copies, and no master is needed. |

The evidence for a relay is a race, not a timeout: the peer has answered through a third node while an earlier direct probe is unanswered. A pause delays both.
The stream already tolerated loss, repetition and reordering, so no safety rule changed. An acknowledgement returns by the route of the latest request, which
covers one-way partitions.

## What failed

Each of these showed in simulation, with a tenth of the link's messages delayed by 210 ms.

| first version | effect | fix |
|---|---|---|
| The direct probe was repeated together with the first relayed one. | In a network model without head-of-line blocking, the repetition won the race and hid the loss. | The first relayed probe races the earlier direct one. |
| A call was overdue after 0.2 to 0.3 s, and caused one probe. | A link with 8 messages a second took 24 s or more to be avoided. | It is overdue after 0.1 to 0.2 s, and starts ten probes, at most once in 5 s. |
| Every relayed answer that came first was a stall. | After a pause of the peer, both answers arrive together in any order. Three of them made a healthy link lossy, in 2 of 6 seeds. | A stall counts after 50 ms. |
| Each late direct answer suspended the early relayed probes for 5 s. | Without those probes every loss was a late answer, so the suspension never ended, in 7 of 12 seeds. | Only a race that the relay has not won starts it. |
| Probes listed calls from an age of 0.2 s. | They overtook delayed calls, which then failed as lost. | They list calls from 0.5 s, as before. |

## Cost

A peer with overdue calls gets up to four direct probes a second instead of two, and a late one also gets four relayed probes in 5 s. A relay carries the pair's traffic twice.
A relay hides a broken link from the stream's timeouts, so the stream now starts the pings for the master's count of unreachable pairs itself.

Tests that separate two nodes to force a removal must now also call `blockRelays`, and a third of the simulator's random partitions do.

**Left.** A node all of whose links lose a few packets has no better route.

**Tests.** `RpcTest`, and in `FailoverScenarioTest`, `separatedPairDelaysNoWriteForASecondAndKeepsItsCopies` and `writesAvoidALossyLinkBetweenTwoNodes`.

# Closed lease witnesses

## Problem

With three masters and three data nodes, two data nodes could not fail at once: the third took no writes until an operator acted. The lease let any two data nodes serve without a master, and a kill looks like a partition.

One case must give. Take the partition {masters, D1} | {D2, D3}. To D2 and D3 it equals the crash of the masters and D1, after which they should search. To the others it equals the crash of D2 and D3, after which they should write. Both together give a stale search.

## Options

| failure at once | a majority of the witnesses (0.4.0) | the masters count in that quorum | **witnesses open after losing the masters** |
|---|---|---|---|
| two data nodes | writes time out | writes | writes |
| all masters, and later a data node | searches | no searches | searches |
| two masters and a data node | searches | searches | searches |
| all masters and a data node | searches | no searches | no searches |

The last option gives up only the case that needs four simultaneous failures. With 15 witnesses, the loss of a random third of the data nodes stalls 0.18% of the time instead of 8.8% (computed).
[The rules](../../docs/internals/state-lease.md#closed-witnesses) passed an exhaustive model of 562,170 states with three witnesses, and of 82,284 with five.

## Where the code differs from the model

- **Open and confirming witnesses are added.** The model needs a large quorum of either kind. Each kind has an open or current reply from a member of the master's closed quorum, so their union suffices. The model passes with that change.
- **A witness opens after two silent rounds, not one late round.** With a round trip above 100 ms, every round is late, and the witnesses would never stay closed. The window of the lost case is therefore 0.4 s instead of 0.3 s.
- **A process that is offline in its own state starts no round,** but still grants leases. It opens when no master answers its heartbeats.
- **A process is open until it has applied its join.** The master can get such a heartbeat after it has registered the process.
- **All voters means those of replaced groups too.** A removed voter still confirms the rounds of a node that lacks its removal.
- **A reply of another generation opens nothing.** `force-master` reuses version numbers. The first version of the code kept each witness's highest opened version instead of a flag, which would have opened later groups.
- **Groups of 1, 2 or 4 witnesses have no large quorum,** because it equals their majority. Nor has a group if all masters and a third of it share a zone or host, because the lost case would then take one failure.
- **A join closes its witness in the same version.** Otherwise a rolling restart would use up the closings below.
- **Closings are paced by the share of open witnesses.** With one closing every 10 s for any open witness, a simulated node with 10% packet loss caused two state versions every 10 s for as long as it ran, and every node must apply those before its next lease. Under 15%, the master now waits for a minute. The first three closings need no interval, so that a cluster that has just started is not exposed for 10 s.

## Unequal zones

A zone usually fails together with one master, so the rule above does not help. Weights for the smaller zone were rejected: without masters, its only node could never fail, also with a mistyped zone among 400 nodes.

Opening solves that too. The witnesses outside the dominant zone are a closed quorum, and a holder needs one of them until one is open. That quorum needs no particular voter, and its proof is the same intersection; it has scenarios and random runs, but no exhaustive model.
It is off if most masters are in the smaller zone, because the loss of that zone would then end the searches of the larger one, which is worse than a stall that an operator can end.

An open minority acknowledges nothing, and it cannot be closed without the old group. So a short pause of a second master during the loss of the larger zone stalled writes, also in the shapes that 0.4.0 had balanced to two witnesses:

| zones of 2 and 1: A1, A2 and B | 0.4.0: A1 and B | all, B as a minority | **all, B mandatory** |
|---|---|---|---|
| zone A fails, and B has opened | writes | writes time out | writes |
| A1 and B fail | writes time out | writes | writes |
| all masters, and later A1 | no searches | searches | searches |
| all masters, and later B | no searches | searches | no searches |

The first and the last row exclude each other: A1 and A2 cannot tell a failed B from one that takes writes behind a partition. Larger zones keep the minority, so that one node with a mistyped zone never ends all searches.

## Relayed openings

A holder first learned that a witness is open only from that witness, so [one broken link](../bugs/control-plane/open-witness-behind-a-broken-link.md) withheld its lease. Replies now list the open witnesses.
The sender's required version covers only the versions that it has applied, so it lists a witness only after it has applied the state of the reply that told it. Without that condition, the model and a scenario both give a stale lease.
Relaying the lease requests themselves was rejected, because it does not reach a witness that has since failed.
With the relay, the model passes 4,437,256 states with three witnesses and 630,056 with five. With a mandatory witness, it passes 1,626,843 with three and 104,012 with four.

## How it was checked

Each rule was disabled in turn, and its scenario then failed. Two scenarios passed at first without their rule. One cut off a master with two data nodes, so that nothing committed; the other was blocked by the group that follows `force-master`.
The scenario with drifting clocks passes even without the timer's margin, because a closed report arrives with a heartbeat, long after the last lease; `LeaseRuleScenarioTest` covers that timer.

`LeaseRuleScenarioTest` runs in format versions 4 and 5. In the latter, it opens the witnesses before it forms an island of a bare majority, because closed ones would hide the absence of the rules that it tests.

# A state lease of 150 ms from a quorum

## Problem

In 0.3.0, every node failure stopped the writes of that node's shards for 6 to 9 s. A bulk request nearly always touches such a shard, so a whole feed stopped. Of that wait, 5.6 s
were the state lease, which keeps a removed copy from returning a sold listing. The lease was long because its renewal depended on the elected master, and its fallback
polled all data nodes: 160,000 requests a round with 400 nodes.

## Options

A node sends about 2,000 messages a second at peak. A firewall refuses connections as a killed process does, so only time can end a lease. The figures are computed.

| option | extra messages a second for each node | verdict |
|---|---|---|
| A barrier to the other copies for each search | up to 12,500 | Short round trips batch little. |
| Leases from the 60 nodes that share shards | 600 to 1,200 | A copy whose partner is dead cannot serve. |
| The poll of all data nodes, every 100 ms | 8,000 with 400 nodes | Quadratic. |
| A quorum barrier at the coordinator | 250 to 375 | It needs no clock, but costs 12 to 19%. |
| The state version in each request | 0 | Unsafe: the coordinator and the copy can be cut off together. |
| A short lease from the elected master | 20 | Its pause or an election stops all searches. |
| Three grantors for each node | 60 | A node that fails with two of them is never fenced. |
| **A short lease from most masters, or else from most witnesses** | **about 60** | Chosen. |

An expiry must be cheap, because a JVM pauses for longer than the lease. So an expiry starts no failover, and a late reply still admits the requests that arrived before the end of its lease.
[The rules](../../docs/internals/state-lease.md) were first checked in an exhaustive model of 139 million states, which left out Raft, changes of the voters, clean stops, `forget` and the upgrade.

## Where the code differs from the model

**A fence names its node.** The model has one fence version for each shard, which the whole cluster must acknowledge. After the loss of most witnesses, every later removal would then
stall, also a relocation whose source applies it at once, so rebalancing would spread the outage to healthy shards. 0.3.0 had tests against that. A routing therefore lists
a node and a version for each unacknowledged removal. `StateBuilder` adds them to every proposed routing, so none of the seven places that change a routing can forget one.

**No round on demand.** The design started a round for a request that found no lease, at most every 25 ms. But a round starts every 100 ms and admits arrivals for 150 ms, so one that covers the
request is always in flight, and a paused loop runs its overdue timer first. A further round would help only after a lost message, and would quadruple the traffic of an overloaded node.

**Pending replies are a queue.** With only the latest reply of each grantor, a node that applies a stream of mapping changes 100 ms late would never count one.

**A change is required by default.** Only node updates and the routings of started shards are exempt, so a new kind of change is safe without further thought. A shard's first start is required,
because the response of a restore relies on it.

**15 witnesses, not 9.** More witnesses add traffic only while most masters are down: 180 requests a second for each node instead of 120. They make a stall after the loss of a random tenth of the nodes 26 times
less likely. 21 would gain another factor of 24 there, but little for the larger losses that dominate the risk (6% instead of 9% for a third). The limit of half in one zone is dropped when it would remove over a third of
the witnesses, because one node with a mistyped zone would otherwise leave 400 nodes with two witnesses.

**The voters are Raft's, not the online masters.** A group of the online masters can shrink to one that a later Raft majority does not include, which would stall every acknowledgement.
`force-master` and the move of a sole master needed their own cases, because half of the replaced group never reports again.

## Callers that assumed a long lease

With 150 ms, `hasLease` is false after every short pause, and with a round trip above that it is never true. Four callers broke:

| caller | effect | fix |
|---|---|---|
| health and readiness | flapped | They report a lease that ended within 5 s as held. |
| requests that wait for a master | would have read the state under that grace | They also await the lease. |
| a write or a job plan with a credential | waited until a lease was current, which could be never | They continue once a lease covers the start of the wait. |
| a refused credential | 503 instead of 401 or 403 | The response waits up to 1 s for the renewal. |

## What each part gains

[Guarantees](../../docs/guarantees.md#failover-times) has the measured times. These are the longest writes of `FailoverScenarioTest`, in virtual time with 12 data nodes:

| fault | with the short lease alone | with the next step |
|---|---|---|
| frozen data node | 1.6 s | below 1 s with early offline marks |
| frozen zone with the master | 3.2 s | below 2.3 s when the new master starts from the silence that it saw as a follower |

An early mark costs an eviction if the node was only paused. A node that is stopped for 600 of every 700 ms now gets one, after which its recorded lateness prevents another. On real processes at a load of 300 on 32 cores,
12 faults marked no node other than their targets. A node with a blocked port took 3 to 4.4 s in that run, so two heartbeats without a reply now also earn an early mark.
On quiet cores that still took 1.38 to 1.50 s, against a target of 1.5 s, because the third heartbeat after the last reply comes 1.2 s later. A node now repeats the second one after 150 ms, and six runs took 1.04 to 1.15 s.
A shorter heartbeat interval was rejected, because it would add traffic in the steady state.

**A separated pair** was left out, and later solved [with relays](relayed-replication.md). A primary reports a silent replica after 1.6 s and removes it 1.2 s later. That delay lets the master first evict a node that is in several unreachable pairs, which takes up to 2.4 s of pings, heartbeats and
report collection. Shortening only the primary's part could leave the last copy on the node that nobody reaches, so the whole chain has to shrink together.

## How it was checked

A search finds a stale lease only if it arrives within those 150 ms, so random runs would rarely see one. `LeaseChecker` instead compares, after every simulated event, each process that holds a lease with the acknowledged version.
It finds the changes by comparing states, and shares no code with the grantor.

Each rule was then disabled in turn, and its scenario was run: all 44 mutations fail their test. One survived at first, the membership of a moved sole master, because the replacement was acknowledged before the
master had joined at its new address. The scenario for rule 7 found [a real fault](../bugs/control-plane/copied-witness-counted-twice.md) that the model lacks.

Of 6,300 random simulator seeds, one failed, on a store fault that involves no lease. 170 more seeds finalize an upgrade under random faults. A cluster of real 0.3.0 processes was upgraded node by node under partitions and a loss of all masters,
and finalized while a replica was cut off; the history of its 68,608 requests had no violation.

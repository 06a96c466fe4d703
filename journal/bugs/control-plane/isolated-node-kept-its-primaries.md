# An isolated node kept its primaries

**Symptom.** A data node reached only the masters, and no relay reached it. Writes to all of its primaries failed until it was stopped, in two cases.

| case | cause | fix |
|---|---|---|
| It had a shard's last active copy. | The master could only evict a whole node, and spared this one so that a congestion makes no shard red. | The node gets the slow mark, which already fails over exactly the shards that have another copy. |
| It had under three replication partners, or its primaries received no writes. | Only silent replicas were pinged, and the master needs three unreachable peers. | `IsolationProbe` pings one of six peers every 400 ms, and all six after a silence. |

| other option | verdict |
|---|---|
| A new node state for isolation | It would need a format change, and the same rules as the slow mark in the master, the primaries and the coordinators. |
| Ping further nodes once a replica is silent | It misses a node that has only primaries, which no write reaches. |
| Report each probed peer that is silent | When a zone is isolated, about one healthy node in 27 has three such peers. So a node reports only if most of its peers are silent, and takes them from the zones in turn. |
| Report only if all peers are silent | Built first. An independent test with real processes found that two isolated nodes that reach each other then get no mark. |

**Cost.** Each data node sends 2.5 pings a second, beside 30 lease requests. The last copies of an isolated node are reachable only through that node or a relay.

**Left.** An even split of two or four data nodes without any relay has no side to blame (`SlowNodeKnownIssuesTest`).

**Tests.** In `SlowNodeScenarioTest`: `isolatedNodeKeepsItsLastCopiesWhileItsOtherPrimariesFailOver` and `isolatedNodesWithoutReplicationTrafficFailOver`.

# An index without replicas prevented the failover of other indices

**How it showed.** One of four data nodes was cut off from its peers and from every relay, while its heartbeats still reached the master. It had a shard of an unrelated index without replicas.
In a cut of 20 s, 41 of 121 writes to a replicated index failed, until the end. Without the unrelated index, 6 of 683 failed, all in the first 5 s.

**Cause.** `UnreachablePairs` evicted no node with a shard's last active copy, so that a congested machine makes no shard red. Every copy of an index without replicas is such a copy.

| option | verdict |
|---|---|
| Always ignore indices without replicas | An eviction of a node that has only such shards makes nothing available. |
| End the protection of every last copy after a timeout | A long congestion would again make replicated shards red. |
| Ignore them after 10 s of a continuous fault | Tried first. Writes through the other nodes recovered after 10 s. But a primary that gets a write removes its replica after about 3 s, and is then a last copy itself. |
| **Ignore them at once if the node also has replicated shards** | Chosen. A congestion can make an index without replicas red. |

**Replaced** by [a slow mark for every node with a last copy](isolated-node-kept-its-primaries.md), which also keeps the index without replicas available.

**Test.** `SlowNodeScenarioTest.indexWithoutReplicasNeitherTurnsRedNorDelaysTheFailoverOfOtherIndices`.

# A failed slow node kept its primaries for 6 to 10 s (M3)

**Found by** an independent test, with two slow nodes that shared a shard. A write took 6.2 s instead of 2 s.

**Cause.** A slow node had four times the silence timeout, because its shards were assumed to have failed over. A primary stays if its replica is slow too.

**Fix.** The longer timeout applies only while the node has no primary with another active copy on a node that is not stopping.

**Cost.** Such a node is evicted after the usual timeout, and the master scans the routing table in each tick in which a slow node exceeds it.

**Test.** `SlowCopyScenarioTest.primaryOnAFailedSlowNodeFailsOverToAnotherSlowNodeWithoutDelay`.

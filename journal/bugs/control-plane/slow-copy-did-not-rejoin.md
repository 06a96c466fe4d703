# A slow node's copies did not rejoin after one pause (UC2)

**Found by** an independent test of the fix of R2. A node with a slow disk was paused for 2 s, and the failure of the other node 10 s later made the shards red.

**Cause.** `InSyncTracker` removes a slow copy whose node answers no ping for 0.8 s, and added no copy on a slow node. The existing test had short pauses first, which made the node late instead of unreachable.

**Fix.** A slow copy rejoins once it has caught up and its node answers pings, if the shard has fewer than two other active copies. One that has delayed a request for 5 s waits for 60 s first.

**Cost.** Writes wait for the slow copy again after it has rejoined, and a copy that keeps lagging can delay them for 5 s once a minute. Not measured. Between the removal and the rejoin, the shard has one copy, as after a pause of any node.

**Test.** `SlowCopyScenarioTest.slowCopyRejoinsAfterASinglePause`.

# A restore of the global state undid a drain

**Found by** an independent test of snapshots. A shard's only copy was placed on a drained node, which the operator would stop next.

**Cause.** A drain is a persistent setting, and the restore replaced all of those but the name of the cluster.

**Fix.** The cluster keeps its four exclusion settings. Those of the snapshot describe the nodes of an earlier time, and are no longer restored.

**Test.** `RestoreResultTest.keepsADrainWhenItRestoresTheGlobalState`.

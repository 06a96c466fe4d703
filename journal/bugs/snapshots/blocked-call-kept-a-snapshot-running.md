# A blocked repository call kept a snapshot running (TO14)

**Found by** an independent test of 0.4.0 during this round. After 12 minutes it was still in progress, and its policy started no other.

**Cause.** A transfer checked the length of an outage only when a call returned.

**Fix.** A call that lasts ten minutes fails its shard. While all of a repository's transfers on a node are blocked, its waiting shards fail too.

**Cost.** The blocked thread keeps its buffers and its commit until the call returns.

**Test.** `RepositoryFaultScenarioTest.failsASnapshotWhoseCallsNeverReturn`.

# A cloned cluster deleted the original's snapshots

**Found by** an independent test of the operator's tools. A cluster that started from copied data directories took a snapshot of its outdated data, and its retention then
deleted the newer one of the original.

**Cause.** A policy recognised its snapshots by the cluster's UUID and its own name, which a clone shares.

**Fix.** A policy records the run IDs of its last 1,024 snapshots. It neither counts nor deletes a snapshot from that period that it has not started.

Such a snapshot also shows that the earlier ones have two owners, so neither expires them. Each cluster also keeps its next snapshot. Without that, the oldest foreign
snapshot is always a recent one, and the other cluster expires nothing at all. A running snapshot for which the state has no run, no end and no
start of a policy counts as another cluster's, and is failed only [after a week](abandoned-snapshots.md).

**Left.** Until the original started a snapshot, a clone applied its retention. A [later fix](first-retention-of-a-copied-cluster.md) detects the copy itself.

**Cost.** Up to 14 KB of cluster state for each policy, in format version 3. After the masters' state is rolled back, the snapshots that it has forgotten, and those before them, do not expire until 1,024 more have started.
A forgotten running snapshot stays `IN_PROGRESS` for a week, unless it is deleted.

**Tests.** `SnapshotScenarioTest.expiresNoSnapshotThatACloneOfTheClusterHasStarted`, `keepsExpiringSnapshotsWhileACloneExpiresItsOwn` and `SharedRepositoryTest.failsNoSnapshotThatACloneOfTheClusterIsTaking`.

Release 0.4.0 replaces this mechanism by [an owner token](../../decisions/retention-ownership.md).

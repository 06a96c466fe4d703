# A cloned cluster deleted the original's snapshots

**Found by** an independent test of the operator's tools. A cluster that started from copied data directories took a snapshot of its outdated data, and its retention then
deleted the newer one of the original.

**Cause.** A policy recognised its snapshots by the cluster's UUID and its own name, which a clone shares.

**Fix.** A policy records the run IDs of its last 1,024 snapshots. It neither counts nor deletes a snapshot from that period that it has not started.

Both clusters still own the snapshots from before the copy. And a clone can still mark a running snapshot of the original as failed, because it cannot tell
that from one of its own whose end it has forgotten (`RepositoryKnownIssuesTest`).

**Cost.** Up to 14 KB of cluster state for each policy, in format version 3. After the masters' state is rolled back, the snapshots that it has forgotten do not expire until 1,024 more have started.

**Test.** `SnapshotScenarioTest.expiresNoSnapshotThatACloneOfTheClusterHasStarted`.

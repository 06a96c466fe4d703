# A snapshot of a lost cluster ran for ever

**Found by** a code review. It stayed `IN_PROGRESS`, and kept the blobs of every snapshot that was deleted after its start.

**Cause.** Only the cluster that had started a snapshot could mark it as failed.

**Fix.** Another cluster marks it as failed once two later snapshots have started more than seven days after it. That reads no clock, and one wrong
start time is not enough. If the cluster still exists, its commit finds the entry ended, so no incomplete snapshot becomes `SUCCESS`. A lease
would free the blobs sooner, but earlier releases would not renew it.

**Cost.** In a shared repository, a snapshot that takes over seven days fails.

**Test.** `SharedRepositoryTest.failsASnapshotThatAnotherClusterAbandonedAWeekAgo`.

# A full WAL mount stalled reads after a restart

**Finder.** An independent test of the fix for [revived groups](revived-wal-group.md), which caused it.

**Symptom.** With `wal` on its own full file system, an idle node served no gets or searches from its second restart on.

**Cause.** The node appended its group without records unless the data directory was at the flood stage. The write failed, and each copy waited for its fsync.

**Fix.** The WAL appends that group only if it has a spare segment, whose blocks are allocated.

**Tests.** `WriteAheadLogTest.idleRestartsOnAFullDiskLeaveNoPendingWrite` and `recordsTheReplayedEndOnceAMissingSpareIsAllocated`.

**Cost.** A process that cannot allocate a spare at its start records a discarded group only with its first record.

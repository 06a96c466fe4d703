# A master's disk looked old after a failed fsync and a later power loss

**Found by** the simulator, in one of 50,000 seeds (16029).

**Symptom.** One of three masters was wiped. Another had stopped on a failed fsync, restarted, and then lost power. It waited for the wiped
voter for ever, so no master was elected.

**Cause.** A failed fsync can leave its pages in the page cache, marked clean. The restarted master read its last Raft record from there, and
its fsync at startup wrote nothing. It rewrites its log only once it is admitted. Meanwhile it reported the record's sequence number to
the third master, which stored it as a witness mark. The power loss dropped the record, so the disk ended before a mark, and an old disk must
not skip a wiped voter.

**Fix.** A master writes the last frame of its log again, in place, and fsyncs it before it answers anyone, as the WAL does with its last group.
No earlier frame can be affected, because a failed write stops the node. The admission rules are unchanged. The files of marks need no such
write: a mark whose fsync failed was never confirmed.

**Test.** `RaftDiskTest.recordReadAfterAFailedFsyncSurvivesPowerLoss` and `failedFsyncAndLaterPowerLossDoNotMakeADiskLookOld`.

**Cost.** One write and one fsync at the start of a master. The frame is the whole log if the last write was a compaction. No format changes.

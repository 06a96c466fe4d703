# The finalization did not protect the Raft log or unflushed writes (UD4)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** Ten seconds after the finalization, one corrupt sector still stopped a sole master for good, or made a sole copy red.
- **Cause:** The Raft log was mirrored only by its next write, which an idle cluster never makes. An idle shard depended on WAL groups without parity until its next commit.
- **Fix:** A voter rewrites its log when its format version rises. Each copy commits its store once the operations that it had at the finalization are committed.
- **Cost:** The finalization causes one Raft write on each master, and one commit of each copy with unflushed writes. The time was not measured.
- **Test:** `RaftDiskTest.finalizationMirrorsAnIdleLog` and `FinalizationFlushTest`.

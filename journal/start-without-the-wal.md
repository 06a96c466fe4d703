# One start without the WAL marks a disk as old for good

This bug is open.

**Finder.** An independent test of the storage fixes.

**Symptom.** A node starts once with an empty `wal` directory, as when that is a mount point. After the directory is back, shards with no
other in-sync copy stay red. `accept-data-loss` on that node returns them with all their writes.

By reading, the return is unsafe if the node has become in sync in between. The original WAL has higher positions, so it looks current
although it lacks the later writes. Keep `wal` on the file system of the data directory.

**Cause.** `MembershipFile.recordBoot` lowers each earlier process's position to the end of the WAL that it finds. It must, because a shortened
WAL grows again. Nothing identifies which of two WALs a position belongs to.

**Designs that were rejected.** Refusing to start would keep a node whose WAL is really lost from recovering by itself. Keeping the original
positions would make the unsafe return look complete. A fix needs an identity of the WAL in each boot's record; none was built.

**Test.** `MembershipKnownIssuesTest`, which is expected to fail.

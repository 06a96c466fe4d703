# One start without the WAL marked a disk as old for good

**Finder.** An independent test of the storage fixes.

**Symptom.** A node started once with an empty `wal` directory, as when that is a mount point. After the directory was back, shards with no
other in-sync copy stayed red. If the node had become in sync in between, the original WAL looked current, because it had higher positions.

**Cause.** `MembershipFile.recordBoot` lowered each earlier process's position to the end of the WAL that it found. It must, because a shortened
WAL grows again. Nothing identified which of two WALs a position belonged to.

**Fix.** A restart that finds an empty WAL gives it an ID. When the ID differs from that of the last start, `WalHistoryFile` stores each process's WAL and position.
A process of another WAL is reported at position 0, so the masters' rules are unchanged. A start without the data role counts as another WAL too.
The membership file keeps its format and the reported positions, so a rollback to 0.2.0 reads it as before.

**Designs that were rejected.** Refusing to start would keep a node whose WAL is really lost from recovering by itself. Keeping the original
positions would make the unsafe return look complete.

**Test.** `MembershipFileTest`.

**Cost.** Two small files. If the disk is too full to create them, the node starts, and lowers the positions permanently.

# One start with an unwritable empty WAL marks a disk as old

This bug was open in 0.3.0, and is [fixed](../store/wal-identity-in-a-separate-file.md).

**Finder.** An independent test of the [WAL history](start-without-the-wal.md).

**Symptom.** A node starts once without its `wal` mount, and cannot write to the mount point, because of its owner or a full disk. After the mount is back,
sole copies stay red. `accept-data-loss` on that node returns them with all their writes.

**Cause.** The node cannot create `wal/id`, so it lowers the earlier positions permanently.

**Designs that were rejected.** Counting that start as one without a WAL is unsafe: if the directory becomes writable, it gets records without an ID, and the next start takes it for the original.
A fix must write the ID before the first record; none was built. Refusing to start would stop a node that has never had a write from restarting on a full disk.

**Test.** `MembershipFileTest.reportsThePositionAfterOneStartWithAnUnwritableEmptyWal`, which is expected to fail. It uses a full disk.

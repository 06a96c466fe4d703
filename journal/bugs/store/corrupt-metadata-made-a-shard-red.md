# One corrupt block of metadata made a last copy red

**Found by** a review of the storage manual.

**How it showed.** One flipped bit or bad sector in the commit file, an ID table, a dictionary or a table of contents kept a shard's last copy from opening, although every record was intact.

**Cause.** Each was stored once. The deletions in a commit file and the bytes of a dictionary cannot be computed from the records.

**Fix.** Each commit file has a mirror, and each table of contents a second copy. The ID table, the dictionary and a value file's table of offsets each have two interleaved
XOR parity blocks, and a restored block must match its original checksum. A first version handled only wrong bytes, although a bad sector usually gives a read error.

No format version changes. On real processes, release 0.2.0 served such files after a rollback and after a file copy, deleted the mirror, and restored a snapshot of them.

**Cost.** One more file for each commit, without an fsync, and at most 264 KiB and a table of contents for each segment.

**What remains.** Files of earlier releases have no redundancy until they are rewritten, but see [a later fix](corrupt-tables-without-parity.md). In a file of under 256 KiB, one sector can hold both the data and its redundancy.

**Tests.** `SegmentCorruptionTest`, `SectionParityTest` and `BlockFileTest.refusesATableOfContentsOnlyIfBothCopiesAreCorrupt`.

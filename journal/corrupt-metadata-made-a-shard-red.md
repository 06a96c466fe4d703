# One corrupt block of metadata made a last copy red

**Found by** a review of the storage manual.

**How it showed.** One flipped bit in the commit file, an ID table or a dictionary of a shard's last copy kept the store from opening, although every record was intact.

**Cause.** Each was stored once. The deletions in a commit file and the bytes of a dictionary cannot be computed from the records.

**Fix.** Each commit file has a mirror. The ID table and the dictionary of a segment each have two interleaved XOR parity blocks, and a restored block must match its original checksum.
Release 0.2.0 ignores the additional sections and deletes the mirror, so no format version changes.

**Cost.** One more small file for each commit, without an fsync, and at most 256 KiB for each segment.

**What remains.** Segments of earlier releases have no parity until they are merged, and a segment's header and table of contents have none.
A corrupt live document still prevents file copies: a copy that received it would fail as corrupt as soon as another was active, and could replace the only intact bytes of that document.
A patch of a record with a corrupt header still loses the values that it omits, because value files have no index by digest. Neither was attempted; `StoreKnownIssuesTest` shows both.

**Tests.** In `SegmentCorruptionTest`: `servesAndRewritesASegmentWithACorruptSection` and `opensAStoreWhoseCommitFileOrMirrorIsCorrupt`. `SectionParityTest` covers sections of several blocks.

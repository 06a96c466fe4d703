# One corrupt document prevented every file copy

**Found by** a review of the storage manual.

**How it showed.** A last copy with one corrupt live record or value never got a replica, so all its other documents stayed on one faulty disk.

**Cause.** A file copy verifies every block, and a merge or a garbage collection could not rewrite a file without reading each live document. A replica that received the damage would also have failed as corrupt.

**Fix.** A shard's only in-sync copy copies such a file with new block checksums and a section that lists the corrupt frames. Reading one throws `LostDocumentException`, which fails the request and not the copy.
A catch-up that needs such a document falls back to a file copy. Dropping the document instead would have turned an error into a wrong 404.
Snapshots still fail, because a successful one would expire the last one that has the document.

**Cost.** One sequential copy of the damaged file. The loss shows in the log and in failed snapshots, and no longer as yellow health.
A copy that had left the in-sync set and returns later no longer repairs the document.

**What remains.** An unreadable document was left to [a later fix](../store/unreadable-document-prevented-replicas.md).

**Tests.** `LostDocumentTest` and `CorruptStoreTest.lastCopyWithACorruptRecordGetsAReplica`.

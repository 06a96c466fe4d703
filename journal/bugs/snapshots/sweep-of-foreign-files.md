# Deleting a snapshot deleted another repository

**Found by** an independent stress test. An S3 repository with the `base_path` `snapshots/1-b` lost all of its objects when a snapshot
was deleted from a repository at the root of the same bucket.

**Cause.** The S3 listing had no delimiter, so it was recursive, and the sweep took every name that started with a number and a hyphen for
a blob. On a file system, the same rule deleted a file such as `1-notes.txt` or a blob's `.bak` copy.

**Fix.** Both stores list only the blobs directly in a directory. The sweep deletes only a name that matches, as a whole, one of the
forms that a snapshot writes.

**Cost.** None.

**Tests.** `BlobStoreTest.listsNoSubdirectory` and `SharedRepositoryTest.deletesNoFileThatASnapshotHasNotWritten`.

# A registration with a `base_path` listed an invalid prefix

**Found by** the review of 0.4.0 (V107).

**How it showed.** MinIO answered `XMinioInvalidObjectName`. Other servers listed nothing, so the marker of a repository of 0.3.0 was not found.

**Cause.** `S3BlobStore.listBlobs` appended a slash to the empty directory name.

**Fix.** The top directory is listed by the bare prefix.

**Cost.** None expected; not measured.

**Tests.** `BlobStoreTest.listsTheTopDirectory`.

# S3 requests had no Content-MD5, and a refused deletion passed the verification

**Finder.** A review of the assumptions about libraries. On a mock that requires `Content-MD5`, every deletion got a 400, yet the registration succeeded.

**Cause.** With `WHEN_REQUIRED`, the SDK sends a CRC32 for `DeleteObjects` and no checksum for `PutObject`. The verification ignored the outcome of deleting its test register.

**Fix.** `LegacyMd5Plugin` adds the header to deletions. It covers only operations that require a checksum, so uploads set the header themselves. The verification fails
if the deletion fails, or if the register is still there afterwards. The tests' mock had built its own client, and now uses the product's builder and requires the header.

**Cost.** One MD5 pass over each uploaded blob, which was not measured.

**Tests.** The `memory-s3` cases of `BlobStoreTest`, `storesNoUploadThatIsCorruptedInTransit`, and `SnapshotScenarioTest.refusesStorageThatRefusesADeletion` and `refusesStorageThatIgnoresADeletion`.

# A full repository could not be freed

**Found by** an independent test of the operator's tools. Once a snapshot had filled the file system, it stayed `IN_PROGRESS`, every deletion failed, and a
snapshot whose deletion had failed could no longer be restored.

**Cause.** Failed uploads kept their blobs. A deletion must write the root before it frees anything, and no space was kept for that. The master kept such a
deletion pending for ever.

**Fix.** A failed upload deletes its blobs. A directory keeps a reserve file beside the root, which a failed write of the root releases. A deletion that fails with an error that
does not pass by itself is ended, so the snapshot stays restorable. A commit is repeated for only two seconds after such an error.

**Cost.** The reserve takes 512 KB plus twice the root's size. A bucket with a quota has none.

**Tests.** `RepositoryFaultScenarioTest.deletesTheBlobsOfFailedUploadsInAFullRepository` and `keepsASnapshotRestorableIfTheRootRefusesItsDeletion`, and
`BlobStoreTest.reservesSpaceBesideTheRootOfADirectory`. The release of the reserve needs a full file system, so no test in the build reaches it.

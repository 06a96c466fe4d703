# The restore of a read-only index could not be aborted

**Found by** an independent test of snapshots. `DELETE /.restore-ID` was a 403, and the restore then replaced the closed index.

**Cause.** The staged index has the snapshot's blocks.

**Fix.** A staged index can be deleted whatever its blocks are.

**Test.** `ClosedIndexRestoreTest.keepsTheClosedIndexIfItsRestoreIsAborted`.

# A moved copy could not be deleted on a full disk

**Found by** a review of the project's records (R76).

**How it showed.** By reading: the deletion waited for a WAL record, which waited for the space that the deletion would free.

**Cause.** The log is discarded durably first, so that it is never replayed onto a later store.

**Fix.** At the flood stage the files go first, and no later store is created until the record is durable. A crash in between leaves a log without a store, which
a copy that is not in sync discards on the usual evidence.

**Cost.** None.

**Tests.** `FullDiskTest.movedCopyIsDeletedWhileTheWalCannotBeWritten`.

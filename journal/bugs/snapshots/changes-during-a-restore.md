# The end of a restore undid changes that were made during it

**Found by** an independent test of snapshots. An alias that had moved to a standby index pointed to both indices afterwards, so searches returned
duplicates. A closed index that had become `read_only` was deleted.

**Cause.** A restore onto a closed index checked aliases and blocks only when it started.

**Fix.** The run records the aliases at its start. At its end, it repeats the later changes on the restored index, omits aliases that another index has got,
and fails if the closed index is read-only. `BackupRun.Replacement` has two more components.

An independent test of the fix found two regressions with several indices, both fixed: an index lost an alias that it still had when a third index joined it,
and one read-only index failed the others.

**Test.** `replacesTheOtherIndicesIfOneBecomesReadOnly` and the `keeps...DuringTheRestore` tests of `ClosedIndexRestoreTest`.

# A restore onto a closed index changed what its filtered aliases select

**Found by** an independent tester. After a snapshot, an operator mapped `banned` and excluded it from two aliases. After the restore, a confined credential counted 20 listings in each instead of 10.

**Cause.** The snapshot's older definition of an alias replaced the filtered one. And an inherited filter went to the snapshot's mapping, which ignores its field.

**Fix.** `RestoredFilters` refuses both with a 400, by the comparison that a live reindex uses. A filter that is set during the restore is checked at its end, which then leaves the closed index unchanged.
Letting the current filter win was rejected, because an operator can also restore in order to undo a filter. An alias that the snapshot defines with the same filter is not checked, so an ordinary recovery is never refused.
The first version skipped the comparison for equal mappings. A second tester widened a filter all the same, by another `default_field` and by a backfill after the snapshot, so it now always runs.

**Cost.** Such a restore needs the alias to be removed first.

**Tests.** `ClosedIndexRestoreTest.refusesToChangeWhatAFilteredAliasSelects` and `keepsTheClosedIndexIfAFilterOfALaterFieldIsSetDuringTheRestore` fail without the fix. The restore of the tester's script is now a 400.

A third tester showed that the comparison [refused too much](restore-refused-a-fuzzy-alias.md).

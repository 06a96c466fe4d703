# A restore onto a closed index refused a later alias with a fuzzy filter

**Found by** an independent tester, as a regression of [the check of filtered aliases](restore-changed-a-filtered-alias.md).

**Cause.** The check used a rule of the live reindex, which refuses a filter whose matches depend on other documents. A restore changes the documents in any case.

**Fix.** A restore accepts such a filter if its fields pass the comparison, and the shard count and the similarities are equal. Those two were neutral only because every filter on scores was refused. The fix costs nothing.

**What stays refused.** The tester's other cases read a field whose `ignore_above` was raised, or that was mapped under `dynamic: false`, before the snapshot. The master has the same two mappings if an update by query has indexed the missing values after the snapshot.
A `must_not` on that field then shows hidden documents after the restore, which an earlier tester did show. Telling the cases apart needs the mapping version of each shard's oldest document in the snapshot, which is a change of the format.

**Tests.** `ClosedIndexRestoreTest.keepsALaterUndecidableFilterOnAnUnchangedMapping` replaces the expected failure. `refusesALaterFuzzyFilterOnAFieldThatTheSnapshotIgnores` and `FieldComparisonTest` cover the remaining refusals, and `keepsALaterFilterOnAFieldThatWasUpdatedBeforeTheSnapshot` is expected to fail.

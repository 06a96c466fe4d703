# A snapshot policy stopped when an excluded index was deleted

**Found by** an independent test of the fix for [ignored exclusions](../api/ignored-exclusions.md). A policy with `"indices": "*,-scratch"` took no snapshot once `scratch` had been deleted.

**Cause.** That fix made an exclusion of a missing name a 404. A policy resolves its expression at every start, when no client sees the error.

**Fix.** A scheduled snapshot omits such exclusions. That can only add indices to it, so it costs nothing.

**Test.** `SnapshotScenarioTest.takesScheduledSnapshotsWhileAnExcludedIndexIsAbsent`.

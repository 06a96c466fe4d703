# A single cluster contested its own repository

**Found by** the test of operations on 0.4.0 (O10).

**How it showed.** After a policy was deleted during its snapshot and 64 other snapshots followed, a new policy found the repository contested.

**Cause.** A scheduled snapshot counted as foreign if the state no longer listed its run. That check exists only to find an original of 0.3.0, which writes no token.

**Fix.** The ID of a scheduled run now has bit 48 set, which no earlier release sets, and the check skips such runs. A field in the root was rejected, because earlier releases must read the root.

**What remains.** A scheduled snapshot of 0.4.0 that no retention has followed can still cause one false contest.

**Cost.** A copy of this release is now found only by its token, which it writes at its first retention.

**Tests.** `SnapshotScenarioTest.takesNoOwnSnapshotForForeignAfterTheStateHasDroppedItsRun`.

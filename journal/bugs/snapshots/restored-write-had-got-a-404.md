# A write that got a 404 was present after a restore

**Found by** an independent test of rerouted requests. The response to an executed write was delayed across a snapshot, the deletion of the index and its restore.

**Cause.** The coordinator chose the 404 when it applied the deletion, before the restored index existed.

**Fix.** While the cluster has a snapshot repository, a write that its deleted index can have executed has an unknown outcome.

**Cost.** Such a write gets a 503 even if no snapshot has it, and a client's retry can create the index again, like any later write.

**Test.** `IndexReplacementTest.reportsAnUnknownOutcomeIfASnapshotCanRestoreTheDeletedIndex`.

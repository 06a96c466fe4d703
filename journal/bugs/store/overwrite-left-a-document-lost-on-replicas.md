# An overwrite of a lost document left it lost on the replicas

**Found by** an independent test of 0.4.0 (D1).

**How it showed.** A stale replica with the intact version became the primary. An acknowledged overwrite left both other copies with the lost value, and the get was a 500 once that primary was killed.

**Cause.** The primary verified only its own values before it logged a patch, and the replicas kept their references to the lost value. Nothing rebuilt a copy with a lost document.

**Fix.** Each acknowledgement says whether the copy can have a lost or corrupt value, and the primary logs whole sources while one does. The report proposed to fail the replica when it applies such a patch. That comes after the acknowledgement, so the bytes would still exist on one node only. `ReplicaMonitor` also fails a replica whose primary has verified that it has no lost document, while all other copies are active.

**Cost.** While a replica has a lost document, an update of that shard reads and logs all large values. Until the upgrade is finalized, only the rebuild applies. A patch still keeps a corrupt value of a replica that nothing has read; the scrubber finds it.

**Tests.** `PatchTest.aWriteIsLoggedWholeWhileAReplicaHasALostDocument` and `LostDocumentRetentionTest.replicaIsRebuiltIfItsPrimaryHasALostDocumentIntact`.

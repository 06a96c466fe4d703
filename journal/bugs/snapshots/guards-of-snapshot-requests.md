# Requests passed the guards of snapshots

**Found by** independent tests of snapshots and of jobs, and by a review of how names are selected.

| how it showed | cause | fix |
|---|---|---|
| A restore with `"indices": ","` replaced every closed index. | An empty list selects all, and the parser dropped the empty names. | It is a 400, also for a snapshot and a policy. |
| A mistyped exclusion restored, or deleted, what it should have kept. | An exclusion did not have to match. | An excluded name that is missing is a 404. |
| `remove_index` deleted an index of a running snapshot, which then failed. | Only `DELETE /index` was checked. | Both call `BackupState.checkDeletable`. |
| A restored template had no effect beside another with the same pattern and priority. | A restore did not check priorities. | The restore is refused. The snapshot's own templates are not validated again. |

**Cost.** None.

**Tests.** `ClosedIndexRestoreTest.replacesNothingForAMistypedSelection` and `BackupComponentTest`.

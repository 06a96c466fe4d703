# A failed restore lost the closed index

**Found by** a code review, and shown by an independent test of snapshots. A restore deleted the closed index when it started. If a blob was
then corrupt or missing, or another cluster deleted the snapshot, neither the old nor the restored data remained.

**Cause.** The master removed the closed index and created the restored one in one change, before any byte was read.

**Fix.** The restored index starts as a `StagedIndex`: closed, hidden, without aliases, and under a temporary name. When all shards of the restore
have ended, and each of its own has an active primary, one change removes the closed index and renames the staged one. A failed one stays red,
so that the failure is visible, until the operator opens, deletes or restores the closed index. The start still validates the final state.

| alternative | why not |
|---|---|
| Verify the snapshot first, and then restore as before | It reads everything twice, and a fault between the two passes still loses both. |
| Rename the closed index, and rename it back after a failure | The restored shards would take writes that a rollback loses. |
| Replace each index as soon as it is whole | An alias that moves between two replaced indices would be on both or on neither for a while. |

**Cost.** The disks hold both indices during the restore, and a replaced index serves nothing until the whole restore has ended. `_open` is a 503
meanwhile. The run records the replacement in format version 3, so a cluster with version 2 still replaces the index at once.

**Tests.** `ClosedIndexRestoreTest` and `BackupComponentTest`.

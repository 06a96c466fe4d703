# After `force-master`, health recommended deleting the only copy of the data

**Found by** an independent test of the fixes of restores. On a master's disk from the time of a restore, health recommended deleting `.restore-ID` when a node was lost,
which left 0 of 1,500 documents. It also recommended deleting an index whose resumed restore had failed, although other nodes had its newer files.

**Cause.** The advice, and the deletion of a staged index with its closed one, assumed that the lost state versions had not completed the restore.

**Fix.** For an index that predates a rollback, health names `accept-data-loss` for the one shard, and the 503 of `_open` recommends no deletion.
Deleting the closed index keeps the staged one as `restored-ID`.

**Cost.** The operator must delete that index separately.

**Test.** The `recommendsNoDeletion` tests and `keepsTheRestoredIndexWhenTheClosedOneIsDeleted` of `RepeatedRestoreTest`.

# An empty shard of a restore replaced the intact closed index

**Found by** an independent test of the operator's tools. A node was lost after it had restored two shards. Health recommended `accept-data-loss` for them, and the master then
deleted the closed index and opened one with 993 of 1,200 documents. The snapshot could be deleted during that wait too.

| cause | fix |
|---|---|
| An operator's override failed only a shard that had no outcome yet. | It fails any shard of a staged index, so the closed index stays. |
| Health gave the advice for an ordinary index. | It names the deletion of `.restore-ID`, which loses nothing. |
| A snapshot was protected only until the last transfer. | It is protected until each staged index is installed, failed or deleted. |

The same test found that `_cleanup` succeeded without the repository's mount. It now has the check of `_verify`.

**Cost.** Retention skips a snapshot while its restore waits for a node.

**Tests.** `BackupComponentTest.keepsAClosedIndexIfAnOperatorEmptiesARestoredShard`, the two tests after it, and `RepositoryIdentityTest.reportsABareMountPointInsteadOfAnEmptyRepository`.

# A snapshot across an alias swap restored a write block

**Found by** independent tests of snapshots and of jobs. A live reindex swapped its alias while a snapshot ran. After the restore, the alias was on
the old index, which refused every write with a 403.

**Cause.** A snapshot stored the aliases of its start with the settings of its end, and the swap had blocked the old index in between.

**Fix.** A snapshot stores an index's blocks from its start too. That also covers an operator who swaps and blocks by separate requests.

**Cost.** The run holds the blocks in format version 3. With version 2, a snapshot still stores those of its end.

**Test.** `BackupComponentTest.storesTheBlocksThatAnIndexHadWithItsAliases`.

# A separate `wal` or `shards` file system had no flood stage

**Found by** an independent test of 0.4.0 (R102).

**How it showed.** Writes went on until that file system was full.

**Cause.** Only the data directory was measured.

**Fix.** Placement and file copies use the file system of `shards`, and the flood stage also that of `wal`. A first version used the fuller of the two for everything, with which a small `wal` mount would have refused every large shard.

**Cost.** One more query for each measurement.

**Tests.** `FileDiskTest` and `FullDiskTest.writesAreRefusedWhileOnlyTheFileSystemOfTheWalIsFull`.

# A failed fsync of `shards` was never repeated

**Found by** an independent test of 0.4.0 (R105).

**How it showed.** A trace of system calls had one fsync of `shards`, which failed, and then a successful flush. No loss was shown on ext4.

**Cause.** `ShardDirectory.prepareIndex` synced only the directories that it had just created.

**Fix.** Each opening of a store syncs both directories.

**Cost.** Two fsyncs of unchanged directories for each opening.

**Tests.** `ShardDirectoryTest`.

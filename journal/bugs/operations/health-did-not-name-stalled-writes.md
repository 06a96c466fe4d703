# Health did not name stalled writes

**Found by** an independent tester. After most lease witnesses had failed, every write timed out, while health was yellow without a reason, the status page had no warning, and no alert named a remedy. The error named `forget`, and the manual `confirm-stopped`.

**Cause.** Only the master knew that it could acknowledge no version. A shard that had been rebuilt was even green.

**Fix.** Heartbeat replies name a version that has been unacknowledged for 3 s. `WriteStalls` finds the shards that wait for it, and those with fewer copies than their writes require. Health (`stalled_writes`), the page and `WulanStalledWrites` report them, with the error's remedy.

**Cost.** One number in each heartbeat reply. Before an upgrade is finalized, replies lack it, so only the error names the lease witnesses.

**Test.** `StalledWritesTest`.

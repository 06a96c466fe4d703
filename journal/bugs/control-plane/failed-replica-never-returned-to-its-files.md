# After one failed fsync, a replica never returned to the node that had its files

**Found by** an independent test of 0.4.0 (D6).

**How it showed.** The shard stayed on one copy, with `disk_threshold` for the node whose files were intact.

**Cause.** The allocator charged the whole shard again, and the node kept its files until all copies were active elsewhere.

**Fix.** A node reports the size of its unassigned files, and a rebuild there gets credit for them against both watermarks.

**Cost.** The credit needs a finalized upgrade, and arrives up to 5 s after the failure.

**Tests.** `NodeDiskTest`.

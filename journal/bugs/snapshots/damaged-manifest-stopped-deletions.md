# One damaged manifest stopped every deletion from freeing space

**Found by** an independent test of snapshots. Deletions were acknowledged, but the repository kept growing, and `_cleanup` was a 500.

**Cause.** The sweep of an index ended at the first record that it could not read.

**Fix.** A snapshot refers to no blob of a later one. So the sweep keeps the blobs up to the damaged snapshot, only in the affected shards, and deletes the rest.
A read error that is neither corruption nor a missing blob still ends the sweep.

**Test.** `DamagedSnapshotSweepTest`.

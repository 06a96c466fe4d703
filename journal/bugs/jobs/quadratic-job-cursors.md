# The cursors of a reindex were quadratic in the shard count

**Found by** an independent test of large clusters. A reindex from 2,000 shards logged far more cursors than documents.

**Cause.** Each batch logged one record with the cursors of all streams that had written to its shard.

**Fix.** That record holds at most 16 cursors. `CursorTable` moves the others to pages of 64 streams, each a tombstone whose ID is longer than any client's.
A page is logged before the record that omits its cursors, so a failover loses none. One record for each stream would have kept the steps of each stream's last batch forever.

**Cost.** A page takes 4 KB for its ID, and never expires. Pages are written from format version 3 on.

**Tests.** `JobCursorScenarioTest`, `CursorTableTest` and `PartialReindexTest.countsEachDocumentOnceFromManySourceShards`.

# A write by query restored an old routing

An independent test of jobs found this, without any fault.

**How it showed.** A document got another routing within its shard while `_update_by_query` ran, and had the old one afterwards. After a
reindex into more shards, gets missed it. The tombstones of `_delete_by_query` had the old routing too, so late events created listings again.

**Cause.** The primary evaluated the current version, but stored the routing that the search had seen.

**Fix.** It stores the current routing, at no cost.

**Test.** `WriteByQueryTest.keepsARoutingThatChangedAfterItsSearch`.

# One aggregation ended every data node

**Found by** an independent stress test, with `terms` and `top_hits` on 12 shards, and with nested `terms` on 60 shards.

**Cause.** After a 429 for all shards together, a node searches each shard alone. Each of those searches released its
reservation, but its result stayed until the merge. The results of a split search, and of several indices, were uncounted too.

**Fix.** Such results hold a reservation in `search.max_aggregation_memory` until they are merged. Keys of buckets and the
keywords that hits are sorted by count as well.

**Cost.** A search whose unmerged results exceed that limit gets a 429.

**Test.** `SearchMemoryTest.countsTheResultsOfShardsThatAreSearchedOneAtATime`.

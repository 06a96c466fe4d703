# A swap dropped `index.write.wait_for_active_shards`

**Found by** a comparison of the guarantees with those of 0.4.0, which had gained a condition. After a live reindex, writes through the alias were acknowledged by one copy, although the old index had required all.

**Cause.** The swap moved the aliases and the blocks, but not this setting, on which the durability of the alias's writes depends.

**Fix.** The destination gets the source's value in the state version that moves the alias, unless it has its own. The job's start validates that.

**Cost.** A live reindex into an index with fewer copies than the source requires is a 400, until the destination sets its own value.

**Tests.** `LiveReindexTest.movesTheRequiredCopiesWithTheAlias` and `refusesADestinationWithFewerCopiesThanTheSourceRequires`.

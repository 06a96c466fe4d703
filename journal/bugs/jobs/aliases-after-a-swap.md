# Other aliases served outdated documents after a swap

**Found by** a reading of the docs. After a live reindex, the other aliases of the source still returned deleted listings, and refused writes.

**Cause.** The master moved only `swap_alias`.

**Fix.** It moves all aliases of the source in the same state version, and checks at the start that the destination accepts them.

**Cost.** An alias that is meant to stay on the old index has to be added to it again after the swap.

**Test.** `LiveReindexTest.movesEveryAliasOfTheSource`.

**Not fixable: two documents with one ID in one destination shard.** A shard holds one document for each ID, as in OpenSearch, and the routing
decides the shard. A job that completed would have to drop an acknowledged document, or change its ID or routing so that gets miss it. The higher
version cannot decide either, because the two have independent versions. So the job ends without a swap and names the ID and both routings
(`JobKnownIssuesTest`). Deleting one of them, or another number of shards, avoids it.

# An ordinary facet passed the response limit and lost shards

**Found by** an independent test of facets. `terms`, `terms` and `top_hits` on three healthy nodes returned a 200 without one
node's shard, although the complete response has 0.8 MB. So did a page of 72 MB.

**Cause.** The coordinator turned the 400 of its response budget into a failure of the shards that arrived last. The facet was that
large because each node sent the sources of the hits of all its 64 x 64 buckets.

**Fix.** The size limit fails the whole search, on whichever node it is reached. A node sends at most about 256 KB of top hits
with content, and keeps its readers. The coordinator fetches the other hits once it knows the buckets of the response. Fewer
buckets for each node were rejected, because the counts would not stay exact.

**Cost.** One more round trip for such facets, and a new message in format version 3. Until an upgrade is finalized, nodes send
all sources, and the facet above is a 400.

**Tests.** `SearchMemoryApiTest.fetchesOnlyTheTopHitsOfTheBucketsInTheResponse` and `SearchMemoryTest`.

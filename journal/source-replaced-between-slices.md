# A reindex omitted rerouted documents if its source was replaced between two slices

**Found by** an independent test of the fixes of jobs. The copy had 182 of 200 documents.

**Cause.** The first slice copies the tombstone of a document's former routing. That tombstone admitted an older live version only from the same source
index, and a live reindex or a restore gives the source another UUID.

**Fix.** The tombstone also admits a document of any index that has the same delete. The destination's primary defers such a document. The job then
reads the deletes of the batch's IDs from all source shards, and sends the batch again with them. Where both routings belong to one source shard, the
delete is the document's version marker, so a client's edit now keeps that marker.

| rejected option | reason |
|---|---|
| Ignore the UUID. | A reindex of a backup then restored deleted listings. |
| Record the predecessors of an index. | A restored index can be older than the tombstone, or not. |
| Accept any later delete in the source. | A backup on which a feed has resumed can have a later delete and lack the document's own. |

**Cost.** A batch that meets such a tombstone reads every source shard once and is sent twice; this was not timed. The messages need format version 3.

**Open.** A new source that lacks the delete looks like a backup, so its document is still a version conflict. That happens if the tombstone had expired
before the replacement, or if the delete has the document's own version and both routings belong to one shard of the new source.

**Test.** `ReroutedReindexTest.copiesADocumentAfterItsSourceWasReplaced` and the three tests after it.
`copiesADocumentFromANewSourceThatLacksTheExpiredDelete` is expected to fail.

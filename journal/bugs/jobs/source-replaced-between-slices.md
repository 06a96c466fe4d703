# A reindex omits rerouted documents if its source is replaced between two slices

**Found by** an independent test of the fixes of jobs. The copy had 182 of 200 documents.

**Cause.** The first slice copies the tombstone of a document's former routing. That tombstone admits an older live version only from the same source
index, and a live reindex or a restore gives the source another UUID.

**Open.** An earlier fix did not compare the UUIDs, and a reindex of a backup then restored deleted listings, which is worse.

A second fix (c4fdb629) read the deletes of all source shards, and admitted a document of any index that had the same delete. It copied 200 of 200 documents, but
was reverted, because an independent test showed that a backup then restored 26 of 26 deleted listings. A destination shard keeps only the highest of an ID's
tombstones, so the delete of the former routing can also stand for the document's own, which the backup lacks. A fix must store both.

**Test.** `ReroutedReindexTest.copiesADocumentAfterItsSourceWasReplaced` is expected to fail.
`copiedDeleteRefusesASourceThatHasOnlyAnEarlierDelete` has the counterexample of the second fix.

**Since release 0.4.0,** the open part is [fixed](../../decisions/version-stamps.md).

# A reindex omits rerouted documents if its source is replaced between two slices

**Found by** an independent test of the fixes of jobs. The copy had 182 of 200 documents.

**Cause.** The first slice copies the tombstone of a document's former routing. That tombstone admits an older live version only from the same source
index, and a live reindex or a restore gives the source another UUID.

**Open.** An earlier fix did not compare the UUIDs, and a reindex of a backup then restored deleted listings, which is worse. A fix must know that the new source
holds the same tombstone.

**Test.** `ReroutedReindexTest.copiesADocumentAfterItsSourceWasReplaced` is expected to fail.

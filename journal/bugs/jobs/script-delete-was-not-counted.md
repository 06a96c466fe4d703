# A reindex did not count its script's deletes (S12)

**Found by** an independent test of 0.4.0. Of 10 documents, 5 were in no count.

**Cause.** A delete that finds nothing was taken for a copied tombstone.

**Fix.** It counts as deleted if the source's record was a document.

**Cost.** None.

**Test.** `ReindexSkipCountTest.countsADeleteOfItsScriptThatFindsNoDocument`.

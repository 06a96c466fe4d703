# A skipped document that was deleted during a reindex was not counted (R55)

**Found by** a reading of the records. The manual had been changed to match.

**Cause.** Every delete retracted the count of its routing, in case it was half of a move. The first fix spared a document with one routing, but no shard knew which of several had counted a moved one.

**Fix.** For an ID that was moved and then deleted, the second pass reads the skip records of all its routings from the destination (`SkipCountFinder`).
The counted record with the lowest ID stays, unless the job has copied the document. Every stream applies the same order, so concurrent ones never retract the last count.

**Cost.** One read of the destination's shards for each batch that has such an ID, only in a job with a script. Not measured.

**Tests.** In `ReindexSkipCountTest`: `countsASkippedDocumentThatIsThenDeleted`, `countsASkippedDocumentThatIsThenMovedAndDeleted` and `keepsOneCountOfEachMovedAndDeletedListing`.

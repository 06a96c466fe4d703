# A skipped document that was deleted during a reindex was not counted (R55)

**Found by** a reading of the records. The manual had been changed to match.

**Cause.** Every delete retracted the count of its routing, in case it was half of a move.

**Fix.** A delete retracts the count only if the job can have read the ID under another routing.

**Cost.** A skipped document that is moved and then deleted can still be in no count, because no shard knows which of its routings has counted it.

**Test.** `ReindexSkipCountTest.countsASkippedDocumentThatIsThenDeleted`.

# `terms` ordered by a metric of `_score` used 0 (X3)

**Found by** a tester of release 0.4.0.

**Cause.** `TermsCollector` passed the score 0 to the ordering metric whenever a document of the batch had no value or several.

**Fix.** It passes the document's score. Every other copy of a batch already did.

**Cost.** None.

**Test.** `FastPathPreconditionTest.ordersTermsByTheScoresOfABatchWithAMissingValue`.

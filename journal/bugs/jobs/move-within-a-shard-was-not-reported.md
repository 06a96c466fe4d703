# A fuzzy reindex omitted a document that moved within its shard (O5)

**Found by** an independent test of 0.4.0. The job reported success, and the copy lacked the document.

**Cause.** The 409 for a move that the job cannot follow needed a lookup, which only a tombstone started. A move within one shard leaves none.

**Fix.** A recreated document with a former routing is looked up too.

**Cost.** A document that had another routing within `index.gc_deletes`, and is recreated during such a job, also causes the 409.

**Test.** `SingleSelectionJobTest.reportsAMatchThatMovesWithinItsShard`.

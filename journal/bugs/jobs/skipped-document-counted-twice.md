# A reindex counts a skipped document twice if it is created again

**Cause.** The second pass sends each document whose ID has had a tombstone since the job began. The destination tells a document that the job has already counted by the job's ID in its record. A document that
the script skips gets no such record.

**Is the count wrong?** One reading was that an ID with another routing is another document, so that the test is wrong. The table has `total` for two documents on one shard, of which the first changes after the job has counted it.

| change | the job copies | the script skips |
|---|---|---|
| deleted, and created with another routing | 2 | 3 |
| deleted, and created with the same routing | 2 | 3 |
| overwritten | not run | 2 |

The routing makes no difference, and the same history has two totals. `ReindexUnderEditsTest.copiesAndCountsEachMovedListingOnce` requires the lower one. So the test is right.

| option | verdict |
|---|---|
| Count no skipped document in the second pass | A moved document that the first pass has missed would not be counted. |
| Count a recreated document twice also if it is copied | `created` would exceed the documents of the copy, and `max_docs` would end the job early. |
| Write a placeholder with the job's ID under the document's ID | A client's live document in the destination would have to be rewritten, which changes its `_seq_no` although the script skipped it. |
| Write a tombstone under an ID that no client can use | Built. It costs a replicated write of about 600 bytes for each skipped document, and touches no rule of the copy itself. |

**Fix.** `SkipLedger` keeps one last-writer-wins register for each job, source index, routing and ID, ordered by the source's `_seq_no`. A skip sets it, and a delete or a copy clears it and subtracts the no-op.
Its operation precedes the item's own in the log, and does not advance the cursor, so a failover between the two repeats an idempotent update. A job that runs a week longer than the destination's `index.gc_deletes` can lose these records.

**Tests.** `ReindexSkipCountTest`, and `ReindexScenarioTest.countsEachSkippedDocumentOnceWhileItMoves`, which passed 400 seeds.

# A reindex counts a skipped document twice if it is created again

This bug is open.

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
| Write a placeholder with the job's ID for each skipped document | Exact. It costs a replicated write for each skipped document, and the placeholder must outlast the job. Not built. |

**Tests.** Two in `JobKnownIssuesTest`, which are expected to fail.

# A reindex kept two copies of a document that was moved and then deleted

**Cause.** The first pass copied the document under both routings. The second pass removes the former copy only together with a live document, and found none.

| option | verdict |
|---|---|
| Remove each copy that the job has created | An archive would lose a listing that is deleted while it is archived. |
| Keep the copy of the latest tombstone | The job may never have copied that routing, and the archive would lose the listing too. |
| **Read the job's copies from the destination, and remove all but the latest** | Chosen, in `CopyBatchBuilder`. All streams use one total order, so none removes the last copy. |

**Cost.** One request to each shard of the destination, only for a batch with an ID that has changed in several source shards and has no document left.

**Test.** `ReindexUnderEditsTest.keepsOneCopyOfAListingThatIsMovedAndThenDeleted`.

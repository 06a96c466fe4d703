# An edit hid a duplicate ID from a reindex

## Problem

Two source shards had one ID, and both documents belonged to one shard of the destination. The destination reports that only if both precede the job, because
it takes a later `_seq_no` for a routing change. After an edit of either document, the job dropped one of them and reported no conflict.
`ReindexUnderEditsTest.reportsTwoListingsWithOneIdAfterAnEditOfOne` failed in all four of its cases.

## Options

| option | verdict |
|---|---|
| Store the `_seq_no` at which each document was created | It is exact, but adds bytes to every record, and earlier records lack it. |
| Report every pair in the destination | Each routing change between two batches would fail the job. |
| Read the ID from the other source shards, and report a pair at once | A client that creates the new routing before it deletes the former one has a pair for some milliseconds, which would fail the job. |
| **The same, but only a pair that lasts 1 s counts** | Chosen, in `DuplicateFinder`. The batch sends such a document as one that precedes the job, so no record or message changes. |

A batch with an edited document costs one more request to each other shard of its index, and waits only if it has found a pair.

## Documents that are created during the job

At first these were not looked up, because they cannot be told from a slow routing change. So one of them replaced the other document silently.
Both passes now apply the rule of 1 s to every changed document. A slower routing change is a conflict, which is true of the source at that time.
The item needed a flag after all: if both documents follow the start of the job, the destination cannot see the pair.
`ReindexUnderEditsTest.reportsAListingThatIsCreatedWithTheIdOfAnother` failed in three of its four cases.

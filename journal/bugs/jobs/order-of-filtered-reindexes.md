# The result of filtered reindexes silently depended on their order (UJ4)

**Found by** an independent test of the fix of R18. One index has a listing sold at version 5, another has it active at version 3, and both are reindexed with a query for active listings. The newer index first leaves no document; the older one first leaves the outdated one.

**Cause.** A version marker refuses an older copy, but does nothing to one that is already live. In 0.4.0, both orders left the outdated document.

**First attempt**, by reasoning. Equal results need either the outdated document in both orders, which is R18 and worse, or a delete in the second order, which a job without `dest.deletes` promises never to do.
A version conflict in the second order leaves the results different. It would also abort a correct job: one of several complementary queries over the newer index excludes documents that the next one updates.
And it needs the source index in each copied record, or a repeated reindex from one index would fail too.

**Why the results cannot be equal.** Three requirements contradict each other:

1. After the newer index, the older one restores no excluded document (R18).
2. Both orders have one result. With 1, the job of the newer index must then delete the older copy.
3. Without `dest.deletes`, a job deletes nothing that the destination had before it (P1).

No narrower rule saves 3. The narrowest one deletes only an unedited copy from another index, with a lower external version, that matches the job's query. An archive meets all of that:
a nightly job copies the sold listings, a live reindex replaces its source, and a listing is offered again. The next job has exactly the inputs of the second order, and would delete the only record of the sale without an error.

**Fix.** 1 and 3 hold, and the second order is now a version conflict, as the first one is. So neither order leaves an outdated document with a 200. The error names both remedies: a new destination that starts with the newest source, or `"deletes": "ignore"` for an archive.
Each copy with an external version records its source index, so a repeated reindex from one index has no conflict. A live reindex of the destination passes that index on. A slice reports only its own IDs.
`apply` does not delete the older copy: it has never deleted a document that the source still has, and an archive would lose its only record.

**Cost.** 8 bytes in the header of each such copy before compression, in format version 5; the time was not measured. An archive, or a set of complementary filters, whose source index is replaced gets a 409 until it sets `ignore`. A copy of an earlier format names no source, and causes no conflict.

**Tests.** In `PartialReindexTest`: `leavesNoOlderCopyOfAnotherIndexUnreportedInEitherOrder`, `reportsAnOlderCopyAfterALiveReindexOfTheDestination`, `replacesTheOlderCopiesOfAnotherIndexInSlices` and `keepsAnArchivedCopyAfterItsSourceWasReplaced`.

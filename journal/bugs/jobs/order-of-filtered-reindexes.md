# The result of filtered reindexes depends on their order (UJ4, open)

**Found by** an independent test of the fix of R18. One index has a listing sold at version 5, another has it active at version 3, and both are reindexed with a query for active listings. The newer index first leaves no document; the older one first leaves the outdated one.

**Cause.** A version marker refuses an older copy, but does nothing to one that is already live. In 0.4.0, both orders left the outdated document.

**Options**, by reasoning; none was built. Equal results need either the outdated document in both orders, which is R18 and worse, or a delete in the second order, which a job without `dest.deletes` promises never to do.
A version conflict in the second order leaves the results different. It would also abort a correct job: one of several complementary queries over the newer index excludes documents that the next one updates.
And it needs the source index in each copied record, or a repeated reindex from one index would fail too.

**Why no fix is possible.** Three requirements contradict each other:

1. After the newer index, the older one restores no excluded document (R18).
2. Both orders have one result. With 1, the job of the newer index must then delete the older copy.
3. Without `dest.deletes`, a job deletes nothing that the destination had before it (P1).

No narrower rule saves 3. The narrowest one deletes only an unedited copy from another index, with a lower external version, that matches the job's query. An archive meets all of that:
a nightly job copies the sold listings, a live reindex replaces its source, and a listing is offered again. The next job has exactly the inputs of the second order, and would delete the only record of the sale without an error.

**State.** 1 and 3 hold, because giving up 2 loses nothing, and a delete by ID repairs it. Giving up 1 leaves the outdated document in both orders.

**Test.** `PartialReindexTest.leavesNoOlderCopyOfAnotherIndexInEitherOrder`, expected to fail. `keepsAnArchivedCopyAfterItsSourceWasReplaced` requires the opposite result for the same inputs.

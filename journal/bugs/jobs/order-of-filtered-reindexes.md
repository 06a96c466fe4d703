# The result of filtered reindexes depends on their order (UJ4, open)

**Found by** an independent test of the fix of R18. One index has a listing sold at version 5, another has it active at version 3, and both are reindexed with a query for active listings. The newer index first leaves no document; the older one first leaves the outdated one.

**Cause.** A version marker refuses an older copy, but does nothing to one that is already live. In 0.4.0, both orders left the outdated document.

**Options**, by reasoning; none was built. Equal results need either the outdated document in both orders, which is R18 and worse, or a delete in the second order, which a job without `dest.deletes` promises never to do.
A version conflict in the second order leaves the results different. It would also abort a correct job: one of several complementary queries over the newer index excludes documents that the next one updates.
And it needs the source index in each copied record, or a repeated reindex from one index would fail too.

**State.** The fix of R18 stays, and the documents name the safe order.

**Test.** `PartialReindexTest.leavesNoOlderCopyOfAnotherIndexInEitherOrder`, expected to fail.

# A cursor repeated a page after an index was created (F11)

**Found by** an independent test of the features.

**How it showed.** A search of `listings-*` by price returned hits 0 to 9 again after a write had created an index that sorts first.

**Cause.** `PageCursor` divided ties by the shard ordinal, which is a position among the indices of one request.

**Fix.** The cursor names the shown ties by a hash of index UUID, shard number and ID. See [the decision](../../decisions/cursor-identity.md).

**Cost.** See the decision.

**Test.** `CursorStabilityTest.showsEachListingOnceAfterAnIndexWithTheSameIdsIsCreated`.

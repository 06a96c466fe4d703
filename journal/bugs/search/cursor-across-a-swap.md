# A cursor skipped and repeated hits across a swap (K103)

**Found by** an independent test of the clients.

**How it showed.** After a live reindex between two pages, about 21 of 120 listings were repeated and 5 to 9 skipped.

**Cause.** The token did not name its indices, and the new index has other shards and sequence numbers.

**Fix.** The token has a hash of each searched index. A search that lacks one of them refuses it with a 400. See [the decision](../../decisions/cursor-identity.md).

**Cost.** A client starts again after a swap.

**Test.** `CursorStabilityTest.refusesACursorAfterItsAliasHasMoved`.

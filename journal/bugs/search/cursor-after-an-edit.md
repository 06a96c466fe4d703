# An edit of an unrelated field made a cursor repeat the listing (TA3)

**Found by** an independent test of the REST API.

**How it showed.** With tied prices and a view counter, 15 pages had 150 hits of only 20 listings.

**Cause.** Ties are ordered by `_seq_no`, so an edit moved a shown listing behind the cursor.

**Fix.** The cursor names the tied hits that it has shown, and their collapse groups. See [the decision](../../decisions/cursor-identity.md).

**Cost.** See the decision.

**Test.** `CursorStabilityTest.showsEachListingOnceWhileShownListingsAreEdited`.

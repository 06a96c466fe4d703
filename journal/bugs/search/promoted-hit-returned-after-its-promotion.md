# A promoted hit returned after its promotion had ended (US7)

**Found by** an independent test of the search fixes.

**How it showed.** Page 1 promoted a listing, an edit ended its promotion, and a later page showed it again.

**Cause.** The cursor named only the promoted hits that tied with the last one. The others were derived from the current promoted ranking, which no longer had the listing.

**Fix.** The cursor names every shown promoted hit.

**Cost.** 12 characters of the cursor for each promoted hit, or 24 with `collapse`.

**Test.** `CursorStabilityTest.showsAPromotedListingOnceAfterItsPromotionHasEnded`.

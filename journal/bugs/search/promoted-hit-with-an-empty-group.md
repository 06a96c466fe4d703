# A promoted hit was missing from its own group (TA9)

**Found by** an independent test of the REST API.

**How it showed.** A promoted hit whose seller had no ordinary match had `inner_hits` with the total 0.

**Cause.** The search of a group used only `query`.

**Fix.** The group of a promoted hit also has the matches of the promoted query, with the boost 0.

**Cost.** Not measured.

**Test.** `ResultPageApiTest.listsAPromotedHitAmongTheInnerHitsOfItsGroup`.

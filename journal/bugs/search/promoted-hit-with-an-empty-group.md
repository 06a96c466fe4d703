# A promoted hit was missing from its own group (TA9)

**Found by** an independent test of the REST API.

**How it showed.** A promoted hit whose seller had no ordinary match had `inner_hits` with the total 0.

**Cause.** The search of a group used only `query`.

**Fix.** The group of a promoted hit also selects that hit by its ID, with the boost 0. Adding the promoted query was tried first, and failed if both queries had nested inner hits of one name.

**Cost.** Not measured.

**Test.** `ResultPageApiTest.listsAPromotedHitAmongTheInnerHitsOfItsGroup`.

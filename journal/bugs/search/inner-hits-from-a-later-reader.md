# The inner hits of a collapse came from a later reader than their hits (TA1)

**Found by** an independent test of the REST API.

**How it showed.** While listings were sold, 63 of 400 responses had a hit whose `inner_hits` lacked it.

**Cause.** `ExpandPhase` acquired new readers for each group.

**Fix.** Such a search pins its readers before the query. If a pinned copy fails, the search starts again on other copies. A check of the groups afterwards was rejected, because inner hits with another sort need not include their hit.

**Cost.** One more round: 2.11 to 2.17 ms against 1.80 to 1.88 ms in 0.4.0, for 20 groups on one node with 4 shards, in three alternating runs. The later rounds are not hedged and use no shared index, and the search counts toward the limit of contexts.

**Test.** `SearchConsistencyTest.searchesTheInnerHitsOfACollapseOnTheReadersOfTheirHits`, and the two tests after it.

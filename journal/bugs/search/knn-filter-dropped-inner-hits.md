# A phrase with many synonyms in a `knn` filter dropped the search's inner hits

**Found by** an independent tester, as a regression of [the second compilation of such phrases](phrase-with-synonyms-exceeded-the-clause-limit.md).

**Cause.** That compilation cleared the inner hits, the percolations and the clause count of the whole query, but repeated only the filter.

**Fix.** It returns to the state in which the filter began. That costs nothing.

**Test.** `OwnTextTest.keepsEarlierInnerHitsIfAKnnFilterExceedsTheClauseLimit`.

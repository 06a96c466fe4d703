# Synonyms and the filter of `knn` ignored the similarity of their field (X4, X8)

**Found by** a tester of release 0.4.0.

**Cause.** The weights of synonyms had a branch of their own without the similarity, in `TermScorer` and in `SharedTermWeight`. The filters of `knn` and of a confining alias were evaluated with `Similarities.DEFAULT`, which decides what reaches a `min_score`.

**Fix.** Both kinds of weight apply the similarity in one place. `Similarities.DEFAULT` is deleted, and every plan and searcher takes the index's schema.

**Cost.** None.

**Test.** `FastPathEquivalenceTest`.

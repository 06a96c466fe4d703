# `fields` omitted an indexed value, and highlighting it failed the search

**Found by** an independent test of the fix for the step limit. After an upgrade, a text of 8 KB that 0.2.0 had indexed under the pattern `.*secret` still matched.
But `fields` and `stored_fields` omitted it from a keyword with that normalizer, and a search that highlighted it was a 400.

**Cause.** Only indexing gave a stored text its larger budget of steps. The reader of `fields` took the failure as a sign that indexing had skipped the value.

**Fix.** Both analyze with the budget of indexing. If highlighting still fails, it repeats without the values that indexing skips, such as one that a later `copy_to` sends to a backtracking pattern.

**Cost.** Fetching such a hit can take several times as long as indexing it, and a search checks its timeout only between hits.

**Tests.** `StoredValuesTest.fetchesAStoredTextThatARequestCouldNotAnalyze` and `fetchesTheTextsBesideOneThatIndexingHasSkipped`.

**Still open.** `more_like_this` of such a document is a 400. The coordinator replaces the ID by the source, so a data node cannot tell it from a document in the request,
and the larger budget would apply to every query. `StoredValuesTest.searchesLikeAStoredTextThatARequestCouldNotAnalyze` is expected to fail.

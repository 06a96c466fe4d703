# `fields` omitted an indexed value, and highlighting it failed the search

**Found by** an independent test of the fix for the step limit. After an upgrade, a text of 8 KB that 0.2.0 had indexed under the pattern `.*secret` still matched.
But `fields` and `stored_fields` omitted it from a keyword with that normalizer, and a search that highlighted it was a 400.

**Cause.** Only indexing gave a stored text its larger budget of steps. The reader of `fields` took the failure as a sign that indexing had skipped the value.

**Fix.** Both analyze with the budget of indexing. If highlighting still fails, it repeats without the values that indexing skips, such as one that a later `copy_to` sends to a backtracking pattern.

**Cost.** Fetching such a hit can take several times as long as indexing it, and a search checks its timeout only between hits.

**Tests.** `StoredValuesTest.fetchesAStoredTextThatARequestCouldNotAnalyze` and `fetchesTheTextsBesideOneThatIndexingHasSkipped`.

**`more_like_this`** of such a document was a 400 too. The coordinator replaces the ID by the source, so a data node could not tell it from a document in the request,
and the larger budget would have applied to every query. In format version 3, the query says how many of its documents were read from an index, and those share one budget of a stored text.
It remains a limit, because the document can come from an index with another analysis. The test is `StoredValuesTest.searchesLikeAStoredTextThatARequestCouldNotAnalyze`.

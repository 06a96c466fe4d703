# With the filter type `synonym`, a phrase matched words that were not adjacent

**Found by** an independent test, as the rest of [an earlier fix](phrase-with-a-flat-index-synonym-lacked-a-word.md). With `nyc, new york city, new york` in the index analyzer, `nyc bike` found "nyc apartment with a red bike".

**Cause.** The filter puts the further words of a synonym at the positions of the text's next words, both in the query and in the index.

**Fix.** A phrase always reads such a filter as a graph, which replaces the restriction to documents with each word. A phrase with too many paths is [one clause](phrase-with-synonyms-exceeded-the-clause-limit.md).
From analysis version 5 on, an index analyzer indexes a filter with a synonym of several words as `synonym_graph` and `flatten_graph`. So no definition has to be refused.

**Why an earlier index needs a reindex.** With `hp, cell phone`, it has the same terms and positions for "hp red case" as for "cell phone case", and `red` in addition. The phrase `hp case` must find the second, so every query on the terms of its text and synonyms finds the first.
Verifying each hit on its source was rejected on paper: a query has no access to sources, and would read one for each match. The error is now bounded by the length of the synonym, and health lists such an index.

**A wrong guess.** In 1 of 500 random chains, a phrase no longer found its own text. We blamed the separate index analyzer, but the table of `SynonymPrefixes` failed on a synonym that the lenient filter had skipped. It now skips that synonym too.

**Cost.** In a new index with such a filter, the added positions count for the field's length and for a `slop`, so scores differ from OpenSearch's. Times were not measured.

**Tests.** In `OwnTextTest`: `requiresAdjacentWordsOfAPhraseWithAFlatIndexSynonym`, `findsNoPhraseAcrossAWordBesideAFlatIndexSynonym` and `keepsTheWordsOfASloppyPhraseCloseIfItsPathsExceedTheClauseLimit`. `-Dwulan.analysisVersion=4` runs them on the earlier rules, where the second fails; `findsNoPhraseAcrossAWordInAnIndexOfAnalysisVersion4` is expected to fail.

`DifferentialTest` then failed on the scores of such a field. It now gives OpenSearch the flattened graph as that field's index analyzer, and still compares every hit and score.

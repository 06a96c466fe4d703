# `default_search` was ignored for a field with an `analyzer`

**Found by** an independent comparison with OpenSearch 3.5. The synonyms of `default_search` did not apply to such a field.

**Cause.** The field's `analyzer` preceded the index's default. In OpenSearch only its `search_analyzer` does. The same held for `default_search_quoted`.

**Fix.** A new index uses the order of OpenSearch. All 192 tried combinations of index and field analyzers then agreed with it, for `match` and `match_phrase`.

**Cost.** An earlier index keeps its rule until it is reindexed, so that its results do not change, and its copies agree during a rolling upgrade.

**Test.** `AnalysisVersionTest.prefersADefaultSearchAnalyzerToTheAnalyzerOfAField`.

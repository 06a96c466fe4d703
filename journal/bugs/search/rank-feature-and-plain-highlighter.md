# The plain highlighter failed beside a `rank_feature` query

**Found by** a code review, with randomly combined and mutated requests. A search with the `plain` highlighter and a `rank_feature` query without a pivot got a 500.

**Cause.** Lucene's `WeightedSpanTermExtractor` rewrites an unknown query against an index of the one highlighted text. The rewrite that derives the default pivot
reads the feature's column, which that index lacks.

**Fix.** The highlighters replace that query with one that matches nothing, because it has no term to mark.

**Test.** `MappingOptionsTest.highlightsTheTextBesideAFeatureWithTheDefaultPivot`.

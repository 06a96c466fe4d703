# The hits of a sloppy phrase depended on another document of the segment

**Found by** an independent tester of 0.5.0.

**How it showed.** With the indexed synonyms `hp, telepon genggam`, the phrase `hp telepon hp telepon` with `slop: 1` found `hp hp` only while an unrelated document preceded it. Two indices with the same documents had 24 and 99 hits.

**Cause.** Lucene's `SloppyPhraseMatcher` decides once for each scorer which clauses repeat a term, by their positions in its first candidate. Two repeated terms that shared a position there counted as one term in all later documents.

**Fix.** `RepeatingPhraseQuery` gives the matcher a synthetic first candidate in which each term has its own position. `GraphPhraseQuery` has no such state either, but would have changed the scores in every field whose analyzer can stack tokens.

The tester's fuzzer then still found different hits for an expanded phrase and its `GraphPhraseQuery`, because Lucene accepts a term that is indexed twice at one position as its own repetition. The query omits such duplicates. One difference of that kind and one of a prefix remained in 1,550 queries; see the [known issues](../../../docs/known-issues.md).

**Cost.** Not measured. A sloppy phrase with a repeated term copies each candidate's positions once. Without stacked tokens, hits and scores are Lucene's.

**Tests.** `RepeatingPhraseQueryTest`.

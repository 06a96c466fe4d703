# With `synonym` in the index analyzer, a phrase matched documents that lack one of its words

**Found by** an independent test of [the earlier fix](flat-synonym-shared-positions-with-the-text.md). With `nyc, new york city, new york`, the phrase `nyc bike` found "nyc apartment" and "new york city". Release 0.4.0 did so too.

**Cause.** The phrase keeps the shared positions, because the index has them, so `bike` and `york` are alternatives.

**Fix.** `FieldMatch.findCompletePhraseQuery` restricts such a phrase to the hits of `operator: and`. Scores and highlights stay those of the phrase.

**Cost.** A second analysis, and the clauses of the conjunction, which count toward the limit (not measured). A word at a shared position is required, but not its adjacency.

**Test.** `OwnTextTest.requiresEachWordOfAPhraseWithAFlatIndexSynonym`.

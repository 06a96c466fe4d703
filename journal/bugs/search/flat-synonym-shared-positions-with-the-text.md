# One word of a synonym satisfied `operator: and`

**Found by** the tester of the second fixes. With the type `synonym`, a `stop` filter and `nyc, new york city, new york`, the text `bike nyc for` found "new bike".

**Cause.** That filter puts the further words of a synonym at the positions of the text's next words. Beside the placeholder of a stop word, `york` became optional.
The stop word is only one trigger: `nyc bike` found "new bike" and "new york city" too, because `bike` and `york` were alternatives.

**Fix.** A query that requires several terms reads such a text with a `synonym_graph` of the same rules (`TokenGraph.findSynonymGraph`), and needs no adjacency, which `synonym` never did.
A phrase does so only if the index analyzer has no synonyms, because the index otherwise has the shared positions too. Extending the last word over trailing stop words would have fixed only the reported text.

**Cost.** Such a query on a chain with `synonym` analyzes its text twice if it has no synonym of several words (not measured). If it has one, its scores differ from OpenSearch's.

**Tests.** In `OwnTextTest`: `requiresEachWordOfASynonymBeforeATrailingStopWord`, `requiresEachWordOfAFlatSynonymAndOfTheText` and `requiresEachWordOfAFlatSearchSynonymInAPhrase`.

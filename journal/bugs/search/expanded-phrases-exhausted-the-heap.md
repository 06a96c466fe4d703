# One phrase with ten synonyms ended every node that had a copy

**Found by** an independent tester. A sloppy phrase of ten synonyms and 900 long words, on eight fields, ended both nodes. As a saved search whose synonym was added later, it ended the node in each replay.

**Cause.** Each field got 1,024 phrases of 900 terms, which copy their bytes. They were not counted, and the clause limit was checked only after all fields.

**Fix.** The bytes of the combinations are computed before they are built. All phrases of a search, or of a saved search, share 2 MB, and each further one is a `GraphPhraseQuery`, which has the same hits and one copy of each term.
The limit is not for each compilation, because a search can have a thousand filters. A search also reserves these bytes, because it can have a thousand indices.

**Cost.** A phrase beyond the limit has the scores of that query instead of OpenSearch's.

**Tests.** `OwnTextTest.limitsTheExpandedTermsOfAllPhrasesOfASearch` and `answersALongSloppyPhraseWithManySynonyms`.

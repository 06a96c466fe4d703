# A phrase with many synonyms missed its own text

**Found by** a code review, and reproduced by an independent test of documents.

**Cause.** If one alternative can match strictly inside another, Lucene's spans skip the inner match. The query avoided that by listing every combination of all sections, and
silently gave up when those exceeded 1,024 terms.

**Fix.** Above that size, only a section with such alternatives is split, by their lengths, and each branch is followed by the rest of the phrase.

**Cost.** A phrase with so many of those sections that the branches exceed the clause limit is now a 400 instead of a possible miss.

**Test.** `ValueRulesTest.findsAPhraseWithManyCombinationsOfSynonyms`.

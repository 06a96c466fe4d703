# A phrase of five words with synonyms exceeded the clause limit

**Found by** an independent tester, as a regression of [an earlier fix](flat-synonym-matched-distant-words.md). Release 0.4.0 answered these phrases, but also with words that were not adjacent.

**Cause.** A sloppy phrase had one clause for each combination of synonyms. So had an exact one if an alternative lies inside another, as in `york, new york city`, because Lucene's spans do not backtrack.

**Fix.** `GraphPhraseQuery` matches the sections one after another, and visits each pair of a section and an offset once for a start position. A slop fits the same search: Lucene's condition is that each term lies at most `slop` positions after the start plus its offset.
The query replaces the expanded one only if that, or the whole query around it, exceeds the clause limit, so other phrases keep the scores of OpenSearch. It also replaces the phrases that single words shared, and serves `synonym_graph` too.
Lucene's intervals were rejected on paper: they keep only minimal intervals, which loses the same enclosing alternatives, and their gaps are no slop.

**Cost.** A query with an expanded phrase is walked once more, and compiled twice if it exceeds the limit. The new query scores by the terms of all alternatives, as a span query does, and a saved search with it is a candidate for every listing.
With a large slop, terms that repeat in many sections multiply the states, and over 32 times the clause limit for one start is still a 400.
On an overloaded machine, with about 2,500 documents that all repeat the terms of a phrase of eight words, a search took 0.15 s without a slop, 0.8 s with a slop of 2, and 2.4 s with one of 100.

**Tests.** `GraphPhraseQueryTest` compares the hits with an exhaustive search. In `OwnTextTest`: `answersAPhraseOfManyWordsWithEnclosedSynonyms`, `answersPhrasesThatExceedTheClauseLimitOnlyTogether` and `highlightsAPhraseWhosePathsExceedTheClauseLimit`.

## Other finds of the same fuzzer

| how it showed | cause | state | test in `OwnTextTest` |
|---|---|---|---|
| A phrase with a `slop` missed its own text, which it found without one. | Lucene's sloppy phrase can miss an exact match if terms repeat. | [Fixed](phrases-at-shared-positions.md). | `findsItsOwnTextWithASlopIfIndexedSynonymsRepeatATerm` |
| `fvh` was a 500, also in release 0.4.0. | The terms of a phrase had overlapping offsets. | Fixed: the overlap is marked once. | `highlightsASloppyPhraseOfOverlappingSynonymsWithTermVectors` |
| `fvh` marked nothing for a sloppy phrase. | Other terms of a flattened synonym lie between those of the phrase. | [Fixed](vector-highlighter-missed-a-phrase.md). | `highlightsASloppyPhraseOfIndexedSynonymsWithTermVectors` |
| With `shingle` or `unique` after the synonyms, a phrase missed a text that contains it. | These filters give the terms of a synonym positions that depend on the surrounding text. | [Refused](shingle-or-unique-after-synonyms.md) for new indices. Indexing such a chain as analysis version 4 does is worse: of 500 random phrases, that missed 174 and 78, against 51 and 49. | `findsAPhraseThatEndsWithASynonymBeforeAShingleFilter`, `findsAPhraseWithARepeatedSynonymBeforeAUniqueFilter` |

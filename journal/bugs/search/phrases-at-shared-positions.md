# Phrases missed texts whose indexed synonyms share positions

**Found by** a comparison of random phrases on an index of release 0.4.0 before and after its upgrade, and on a new index. The first two are regressions of [reading `synonym` as a graph](flat-synonym-matched-distant-words.md).

| how it showed | cause | fix | test in `OwnTextTest` |
|---|---|---|---|
| With `ny, new york, big apple city`, the phrase `ny ny sofa` missed its own text. | Lucene's spans do not backtrack if one alternative matches inside another. We assumed that this needs a common term, but an index can have any terms at one position. | If the index analyzer can share positions, alternatives whose lengths differ by two or more get separate branches. | `findsAPhraseThatAnotherAlternativeEnclosesAtSharedPositions` |
| With a `stop` filter, the prefix `it york chea` missed "it york cheap". | The phrase of the document's own terms ended with a further word of a synonym, which became the prefix. | That phrase ends at the text's last word. | `takesTheLastWordOfTheTextAsThePrefixIfASynonymExtendsPastIt` |
| With a `slop`, `hp nyc for nyc hp` missed its own text. | Lucene's sloppy phrase can miss an exact match if its terms repeat. An earlier fix covered only the phrase of the document's own terms. | Each sloppy phrase with a repeated term, on such a field, also has the exact phrase. | `findsItsOwnTextWithASlopIfOneAlternativeRepeatsATerm` |

**Cost.** These phrases have more clauses, and so become one `GraphPhraseQuery`, with its other scores, a few synonyms earlier. The time was not measured. Fields with one term at each position are unchanged.

**Open.** The comparison also found two misses of a phrase that ends inside an indexed synonym: `findsAPhraseThatEndsInsideASynonymAfterAStopWord` and `findsAPrefixInsideASynonymThatEnclosesAnother` are expected to fail.
In the first, Lucene drops the gap before a synonym that only the document completes. In the second, the query expands a shorter synonym than the document did.
Both need the query to be analyzed with each synonym that its end can start, as [its start](phrase-inside-indexed-synonym.md) is. That was not built.

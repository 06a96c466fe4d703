# A phrase was a 400 if many indexed synonyms had its first word

**Found by** an independent test of [phrases that start inside a synonym](phrase-inside-indexed-synonym.md). With 400 rules such as `model7 pro, model7 professional edition series`, `pro max` on three fields exceeded the clause limit. Release 0.4.0 answered.

**Cause.** Each synonym added a phrase.

**Fix.** Beyond 8 phrases, those with the same positions share one, with the union of the other words at each position. It is a filter, and the common words give the score.

**Cost.** A merged phrase also accepts a text that has the first words of one such synonym, the phrase's first word, and the added words of another, without being a synonym itself. The text is still analyzed once for each synonym.

**Test.** `OwnTextTest.findsAPhraseThatStartsInsideAnyOfManyIndexedSynonyms`.

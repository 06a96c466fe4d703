# A phrase that started inside an indexed synonym missed its document (the rest of B103)

**Found by** the property tests of the first fix of B103. With `cell phone, mobile hand set` in the index analyzer, `phone case` missed "cell phone case".

**Cause.** The longest alternative decides the position of the next word, so `case` is two positions after `phone`. The query's text has no synonym that would tell.

**Fix.** `SynonymPrefixes` finds the words that precede the text's first word in a synonym. If the text would be missed after them, the phrase also accepts the indexed terms of both ([options](../../decisions/own-text-alternative.md#phrases-that-start-inside-a-synonym)).

**Cost.** Only for fields with `synonym_graph` in the index analyzer: one table of the synonyms of several words, built by the first phrase, and one analysis for each synonym that has the phrase's first word. Not measured.
Over 1,024 such alternatives exceed the clause limit.

**Test.** `OwnTextTest.findsAPhraseThatStartsInsideAnIndexedSynonym` and `findsEveryPhraseOfATextWithIndexedSynonyms`.

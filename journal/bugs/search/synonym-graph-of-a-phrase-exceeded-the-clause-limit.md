# A phrase with a `synonym` filter was a `too_many_clauses`

**Found by** an independent test of [the graph reading of that filter](flat-synonym-shared-positions-with-the-text.md), which caused it. Some chains were a 400 where 0.4.0 answered. Random chains reproduced it for phrases, with a second synonym filter beside `synonym`.

**Cause.** The graph has a path for each combination of alternatives, and a phrase with a slop or a gap needs a clause for each path.

**Fix.** Such a phrase falls back to the shared positions, [restricted to the documents with each word](phrase-with-a-flat-index-synonym-lacked-a-word.md).

**Cost.** Its text is analyzed again, and a word at a shared position need not be adjacent. A conjunction whose own graph exceeds the limit stays a 400, because the shared positions would give wrong hits.

**Test.** `OwnTextTest.answersAPhraseWhoseSynonymGraphExceedsTheClauseLimit`.

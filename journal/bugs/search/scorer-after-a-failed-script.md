# A nested query lost its matches after a failed script

**Found by** a code review, which compared random saved searches with the same searches on an index. Percolations of several listings with nested objects failed, and a reduced query violated an assertion of Lucene.

**Causes.**

- A script ran on documents of another nesting level, which lack its fields, and that failure was a 400. Lucene's scorer for `minimum_should_match` moves each clause to its next match, on any level.
  A percolation also searched for the next match after each listing, among the nested objects of the next one.
- `LuceneMatcher` defers the failure of a score, because another clause can exclude the document. But the score of a nested query advances the child scorer, and an exception leaves it in an undefined state.
  With a failing script on an excluded document, a search returned 0 of its 26 hits and no failure.

**Fix.** The script of a query ignores a failure on another level, as on a deleted document. A percolation verifies only top-level documents. `LuceneMatcher` opens a new scorer after each failed score.

**Tests.** In `ScriptApiTest`: `ignoresTheFailuresOfDocumentsOfAnotherLevel`, `evaluatesASavedMinimumScoreOnlyOnTopLevelDocuments` and `findsTheMatchesAfterAnUnneededFailureOfANestedScript`.

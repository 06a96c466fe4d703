# An explanation ran a script on an excluded document (US5)

**Found by** an independent test of the search fixes.

**How it showed.** `bool.filter: [exists, script]` was a 400 in the explanation of a document without the field, and a 200 without `explain`.

**Cause.** Lucene's explanation of a boolean query evaluates every clause, and `_explain` also searches each required clause alone.

**Fix.** If a clause fails, `GuardedBooleanWeight` asks the query's scorer, which evaluates scripts last, and reports a mismatch if it excludes the document. `_explain` repeats a failed search of the clauses with only the whole query.

**Cost.** Such an explanation has no details of the clauses. Not measured.

**Test.** `GuardedExplanationTest`.

# A function or script failed on a document that another clause excludes (B107, B108)

**Found by** a tester of release 0.4.0: a count was a 400 while the scored search succeeded.

**Cause.** Only required `script` queries ran last. A `min_score` tied with other Lucene clauses, and each prohibited clause got all candidates.

**Fix.** Every required, optional or prohibited clause that can run a script or a function to match runs after the others. Among those, `FallibleSteps` repeats a failed one after another has succeeded. A fixed order was not enough, because a count and a scored search order them differently.

**Cost.** One copy of the candidates for each such clause but the last. A search that fails can evaluate a clause once for each other one.

**Test.** `FastPathPreconditionTest.failsOnNoDocumentThatAnotherClauseExcludes`.

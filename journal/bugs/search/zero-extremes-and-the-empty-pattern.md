# The sign of a zero extreme varied, and an empty pattern matched nothing

**Found by** a tester of release 0.4.0 as leads. The tests confirmed both.

**Cause.** `min` and `max` kept the first of -0.0 and 0.0. Lucene's automaton of an empty wildcard pattern accepts nothing.

**Fix.** The collector uses `Math.min` and `Math.max`, as the merge does. An empty pattern gets the automaton of the empty string.

**Cost.** Not measured.

**Test.** `FastPathPreconditionTest.ordersBothZerosWhicheverComesFirst` and `matchesAnEmptyKeywordByAnEmptyPattern`.

# Unrelated synonyms refused a live reindex after the upgrade

**Found by** an independent tester of analysis version 5. An index of 0.4.0 had a `synonym` filter, and an alias that filtered on a normalized keyword. Its live reindex was a 400. No release had the bug.

**Cause.** The comparison of a filter's fields asked whether the whole index had an outdated analysis.

**Fix.** Between the versions 4 and 5, only a text field whose index analyzer has such a filter differs. That costs nothing. Health still lists each index that defines one.

**Test.** `FieldComparisonTest`. The tester's script passes.

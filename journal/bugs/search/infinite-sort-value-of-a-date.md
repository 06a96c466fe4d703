# The sort value of a missing date was refused in `search_after` (TA5)

**Found by** a tester of release 0.4.0, with `numeric_type: double`.

**Cause.** The value is `"Infinity"`, which was parsed as a date.

**Fix.** The infinities are numbers for every key.

**Cost.** None.

**Test.** `SeveralIndicesTest.acceptsTheSortValueOfAMissingDateAsADouble`.

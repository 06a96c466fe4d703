# `nested` inside `nested` of a sibling path is empty

**Found by** an independent test of the search API. Its `doc_count` is 0. OpenSearch 3.5 counts the sibling objects, though all in one bucket if a `terms` is in between. This bug is open.

**Cause.** The collector only descends from the current path.

**State.** No fix was built. It would go up to the common ancestor and down again, once for each bucket. Chaining the two collectors is the obvious design, but it adds a level to the results that the reducer and the writer do not expect. A `reverse_nested` between the two aggregations expresses the same request.

**Cost.** None.

**Test.** `AggregationKnownIssuesTest.countsTheNestedDocumentsOfASiblingPath`, expected to fail.

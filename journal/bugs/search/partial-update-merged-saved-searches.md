# A partial update merged two saved searches

**Found by** the records of 0.4.0, which documented it. Replacing `lte: 5` by `gte: 9` stored a query with both bounds.

**Cause.** `SourceMerger` treated the value of a `percolator` field like a point, whose members are merged.

**Fix.** A saved search is replaced whole.

**Cost.** None.

**Test.** `PercolatorTest.replacesASavedSearchInAPartialUpdate`.

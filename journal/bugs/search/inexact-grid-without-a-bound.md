# A geo grid returned wrong top cells without an error bound (B109, R16)

**Found by** a tester of release 0.4.0, with 70,000 cells on each of two nodes.

**Cause.** The refinement gives up at 65,535 buckets, as it does for `terms`, but the writer omitted the bound for a grid.

**Fix.** A grid has `doc_count_error_upper_bound` if that is not 0.

**Cost.** None.

**Test.** `AggregationWriterTest`.

# Empty buckets and sums depended on the layout of segments

**Found by** a comparison with release 0.3.0, in which one `terms` result with `min_doc_count: 0` differed, and by a comparison of sums with and without a shared index.

## Empty buckets

**Cause.** Such an aggregation listed each segment's whole term table, or the numbers of all its documents, as OpenSearch does. Those include deleted documents, so the empty buckets
depended on which merges a copy had run, and a sold listing's seller stayed in the facet. A shared index did not serve such searches, but its members merge later than other shards.
The request that differed was not kept, so this cause is inferred from reading, and reproduced by the test.

**Fix.** Only the values of live documents of the searched shards are listed, so a shared index now serves these searches too. For keywords, `LiveTermFinder` reads documents only
while the segment has a term that no earlier document had.

**Cost.** A segment with a term that only deleted documents have is counted completely, as for a facet without a filter.

## Sums

**Cause.** A thread's sum was compensated, but was rounded before it was merged with those of other threads and nodes.

**Fix.** A sum is exact until the response. A bucket keeps two doubles, and an `ExactSum` only for digits that those cannot hold. `Stats` carries the residuals from format version 4 on.
Exact sums of integers alone would have left the same fault in prices that are doubles.

**Tests.** `AggregationEquivalenceTest`, `ExactSumTest`.

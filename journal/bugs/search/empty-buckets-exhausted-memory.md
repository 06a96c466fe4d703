# Nested facets with empty buckets always got a 429

**Found by** independent tests of facets and of clients: three levels of `terms` with `min_doc_count: 0`, and 1,110 buckets in all.

**Cause.** A node filled each innermost list to 512 buckets with empty ones, for each of 64 x 64 parents.

**Fix.** A list without sub-aggregations keeps empty buckets only up to its `size`. No later one can be in the merged result.

**Cost.** None.

**Test.** `SearchMemoryApiTest.sendsOnlyTheEmptyBucketsThatCanBeInTheResponse`.

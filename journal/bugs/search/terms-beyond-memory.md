# A `terms` aggregation over millions of distinct terms was a 429

**Found by** [the work on large facets](../../decisions/large-facets.md). An independent test of documents saw it from 3 million terms on a heap of 512 MB.

**Cause.** A node kept about 30 bytes for each distinct matched term, although it returns only a few hundred buckets.

**Fix.** After a 429, `AggregationPasses` splits the terms of the largest `terms` aggregation by hash, and searches the same readers once for each
partition. The number of passes is multiplied by 4 until they fit, up to 256. A key is complete in its partition, so `PartitionMerger` selects the same buckets
as a single pass would. A search that has asked for less than 1/32 of the memory gets its 429, because other requests are the cause.

A single pass that stops adding terms was rejected: it misses a frequent term that first occurs late.

**Cost.** Each pass runs the query and decodes every matched term. Searches that fit in memory run as before.

**Test.** `LargeTermsTest.aggregatesMoreDistinctTermsThanFitInMemory` compares eight aggregations under a limit of 1 MB with their unlimited results.

# `min_doc_count` gave results that depended on the placement of shards

**Found by** reading the code, and by an independent test of answers.

## Missing terms with `min_doc_count: 0`

Under a bucket of `terms`, a histogram or `composite`, the terms of nodes without that bucket were missing.

**Cause.** A node lists its zero-count terms only under the parent buckets that it has.

**Fix.** The coordinator also requests such an aggregation under a filter that matches nothing, and merges that result into each parent bucket
(`ZeroCountTerms`). No message changes, so nodes of 0.2.0 answer it too.

**Cost.** A node lists the terms of such a field twice.

**Test.** `LargeTermsTest.listsTheTermsOfAllNodesUnderAParentBucket`.

## Rare terms in `sum_other_doc_count`

With a `min_doc_count` above 1 and more than 65,535 omitted terms, the sum included terms below that count, beside an error bound of 0.

**Cause.** Only the count over all nodes tells whether a term belongs in the sum, and a node lists at most 65,535 omitted terms.

**Fix.** If two nodes have each of their terms once, the sum for `min_doc_count: 2` tells whether their sets of terms intersect, which takes messages in proportion
to the number of terms. A longer list would only move the limit, so `CountingRounds` repeats the search for one partition of the terms at a time. Nodes return
each count of that partition by a 64-bit hash, in 16 bytes. A checksum of all counts shows whether a write came between two rounds.

The first version then returned a mixed sum with an error bound, and it skipped the rounds if they might not fit in the timeout or in memory. Now a write or a failed shard
restarts the rounds on pinned readers, and a memory limit restarts them with smaller partitions. They get as much time as the other rounds of a search, after which it has timed out.
An independent test then found that a node's SIGTERM gave such a search failed shards, because a pinned reader has no other copy. The search now starts again without pinned readers.

**Cost.** Such a search runs once more for every 2 million terms, or more often with little memory. `Terms` and `TermBuckets` each have one more component
in format version 3. A search that had an inexact sum now takes longer, or is a timeout or a 429.

**Tests.** `OtherDocCountTest`, `CountingRoundsTest`, `LargeTermsTest.reportsAnExactOtherCountBesideManyRareTerms` and `AggregationReducerTest`.

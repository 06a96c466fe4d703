# Exact terms facets

## Problem

Each shard of OpenSearch returns its top `size * 1.5 + 10` terms, so the merged top 10 can omit a
term that belongs there. We promise the exact answer, without making ordinary facets slower.

## Options

Only the last one was built; the others were rejected on paper.

1. Every node returns every term. Exact in one round, but a seller facet sends millions of buckets.
2. Three fixed phases (top k, all terms above a threshold, exact counts of the candidates). The later
   phases add to the first one's counts, so they need the same readers. Shards refresh every 20 ms,
   so each facet search would pin snapshots on every node in case a second phase follows.
3. Repeat the whole aggregation with a wider request and replace the result. Nothing is pinned, a
   failover between rounds is harmless, and nested terms need no special case. A refined search
   executes twice, which is rare: a node returns up to 512 buckets at first, and a category or city
   facet has fewer.

## Design

A node reports its largest omitted count. Each bucket carries how much of the summed error no longer
applies to it, which makes the merge associative. The result is exact if no unseen key can reach the
top and every key that can has a complete count. Otherwise the next round requires those keys and
grows the node's bucket count 2 times, or 16 times while unseen keys can still reach the top. The
growth bounds the number of rounds even while writes change the counts. Orders that counts do not
bound (by a metric, by ascending count) ask for all buckets at once.

The limit: a field with more than 65,535 equally frequent terms on a node cannot be proven. The
response then has a non-zero `doc_count_error_upper_bound` instead of a claim that is not shown.

## `sum_other_doc_count` with `min_doc_count`

The sum leaves out terms below `min_doc_count`, but a node cannot know that about the terms that it omits.
With 600 terms, one of them repeated, the sum was 88 instead of 0: the 600 less the node's 512 buckets.

Refining until every count is known would be exact, but it would also compute the sub-aggregations of up to
65,535 buckets on each node, and could turn a working search into a 429. Instead, a node lists the keys and counts
that it omits, without sub-aggregations, and only if `min_doc_count` is above 1. A list of more than 65,535 keys is
dropped, and its counts stay in the sum. Only this option was built.

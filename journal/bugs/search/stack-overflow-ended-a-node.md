# A stack overflow ended a node, or kept a shard from opening

**Found by** an independent tester. Release 0.4.0 has all three.

| how it showed | cause | fix |
|---|---|---|
| An aggregation with 10,000 `order` keys ended its coordinator. | The comparator recursed once for each key, and the steps of a search on its loop caught only a `RuntimeException`. | `order` has at most 64 keys, and `SearchAttempt` fails the search after a `StackOverflowError` too. |
| A `simple_query_string` of 2 KB was a 500, and once saved it failed every percolation. | Lucene nests one query at each change between `+` and `\|`, and only parentheses were counted. | The parsed query of a [new saved search](accepted-query-string-was-too-deep.md) has at most 300 levels. Any other overflow in the search of a shard is a 400. |
| After that search, a file copy of the index failed with "the store is open", and the index stayed yellow. | The warm-up repeated the search, whose error left `openStore` without closing the store. | The warm-up sees that 400, and `openStore` closes the store after any failure. |

The other loops that chain comparators or predicates, in `_cat` and in pipeline aggregations, already have bounded lists.

**Cost.** A new saved search with over 300 changes of the operator is now a 400, where up to about 800 worked. An earlier saved search with such a text fails percolations with a 400 that names it. The check walks the parsed query once (not measured).

**Tests.** `recursion.txt` of `EndpointLimitsTest`, and `CopyWarmUpTest.opensACopyAgainAfterAnErrorInItsWarmUp`.

# A saved search or alias filter of release 0.4.0 failed after the upgrade

**Found by** an independent tester, as a regression of [an earlier fix](stack-overflow-ended-a-node.md). With a `simple_query_string` of 340 levels, every search through the alias and every percolation of the shard was a 400.

**Cause.** The limit of 300 levels applied at each compilation. The exemption of accepted definitions covers only their parsing.

**Fix.** The limit applies only to the validation of a new saved search, because its failure would affect other clients' percolations. A copy by a reindex is exempt. Exempting each stored query instead was rejected: a filter reaches a shard in searches, jobs and writes, and one missed path would keep the bug.
A stack overflow is a 400 in a compilation, a shard's search and the filter of a write. While a saved search is indexed, it leaves that search without requirements.

**Cost.** A search or alias filter of over about 800 levels is refused only when it overflows the stack, so that bound varies with the state of the JIT compiler. Times were not measured.

**Tests.** `DeepQueryStringTest`, and `recursion.txt` of `EndpointLimitsTest`.

# An upgrade turned an alias filter into a range

**Found by** an independent test of the [fix for comparisons](../search/comparison-on-the-default-field.md). An alias of 0.2.0 with the query string `<none>` selected 60 documents instead of 20
after the upgrade, also for a confined credential. Before the finalization, a count of `>b` was 19 or 21, by the coordinating node, instead of 0 or 40.

**Cause.** The new rule applied to every index. Its flag was dropped from messages of format version 2, so only local shards saw it.

**Fix.** The rule applies only to an index of analysis version 3, which only a finalized cluster creates.
So does the new rule that a field and its alias are two clauses, which widened a filter with `minimum_should_match` in the same test.

**Cost.** An earlier index reads such a clause as text until it is reindexed. A code review found that a live reindex would then widen the filter, so that job is refused until the filter is changed.

**Tests.** `AnalysisVersionTest.readsAComparisonOnTheDefaultField` and `searchesAFieldOnceMoreForItsAlias`, and `DataDirectoryFixtureTest.refusesASwapThatWouldReadAnAliasFilterByNewRules`.

# A `knn` search applied an alias filter at the time of its cursor (US4)

**Found by** an independent test of the search fixes.

**How it showed.** On an alias with the filter `expires > now`, 3 of 5 hits on page 2 had expired.

**Cause.** `KnnQuery` compiled its own copy of the filter with the compiler of the search, which has had the first page's time since cursors keep `now`.

**Fix.** `QueryCompiler.compileAliasFilter` compiles both copies at the alias's time, which `KnnScope` holds.

**Cost.** None expected; not measured.

**Test.** `CursorStabilityTest.appliesAnAliasFilterToNeighborsAtTheCurrentTime`.

# An alias swap dropped the alias

**Found by** independent tests of jobs and of the index API.

**How it showed.** `[add listings-v2, remove listings-*]` left no alias, and the next write created an empty index of its name.
`DELETE /cars-v1/_alias/cars*,-cars` removed `cars` too.

**Cause.** `AliasUpdate` matched a removal against the result of the earlier actions, and took `-cars` for the name of a missing alias.

**Fix.** A removal selects among the aliases of the state before the request, and applies exclusions; one that names no alias is a 404.
That alone, which is what OpenSearch does, still drops the alias when the client repeats the swap after a lost response, because the new index
then has the alias before the request. So a wildcard also keeps whatever the same request has added.

**Cost.** None.

**Tests.** `DestructiveRequestTest.swapsAnAliasThatIsAddedBeforeAWildcardRemovesIt` and `keepsAnExcludedAlias`.

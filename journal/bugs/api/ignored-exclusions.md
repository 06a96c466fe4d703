# Exclusions that excluded nothing

**Found by** independent tests of jobs and of the index API.

**How it showed.** `POST /listings*,-listings-2025/_delete_by_query` emptied `listings-2025`, because the wildcard also matched
its alias. `DELETE /listings-*,-listings` deleted the live index, and so did an exclusion with a typing error or an unset variable.
A `*` reached hidden indices through their aliases.

**Cause.** `IndexResolver` kept one set of index and alias names, removed the excluded names from it, and only then expanded the
aliases, without the exclusions and without the checks for hidden and closed indices. It never checked that an exclusion named anything.

**Fix.** `IndexSelection` keeps, for each index, the names that select it, so an exclusion sees indices and alias filters alike. An
exclusion that names nothing is a 404. Every change, and every job, also refuses an exclusion that matches an index or one of its
aliases but leaves it selected.

A comparison with OpenSearch 3.5 on 2,000 random expressions left 30 differences. In each, OpenSearch kept a name that an exclusion matches:
`cur*,-current` selects the indices of `current` there, and without the alias's filter. Those differences stay, and `docs/reference/admin-api.md` states them.

**Cost.** An exclusion of a missing index now needs `ignore_unavailable=true`.

**Tests.** `IndexResolverTest`, `DestructiveRequestTest.leavesTheLiveIndexUnchanged` and `IndexExpressionDifferentialTest`.

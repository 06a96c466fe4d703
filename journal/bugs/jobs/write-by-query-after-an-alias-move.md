# A write by query continued after its alias had moved

**Found by** an independent test of clients' procedures. A `_delete_by_query` deleted the rest of its matches from the alias's former index, and reported success.

**Cause.** Only a reindex checked its alias.

**Fix.** In each new state, a write by query checks that its names still select its indices, and otherwise fails with a 409.

**Cost.** The job must be started again.

**Test.** `WriteByQueryTest.failsIfItsAliasLeavesTheIndex`.

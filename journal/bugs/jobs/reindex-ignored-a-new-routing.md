# A reindex ignored a new routing of its destination alias (TO10)

**Found by** an independent test of 0.4.0 during this round. Its later documents had the old routing, so a get through the alias was a 404.

**Cause.** The job checked only that the alias still had its index.

**Fix.** The job stores the alias as it was planned, and ends with a 409 if the filter or the routing differs.

**Cost.** The check needs format version 5.

**Test.** `WriteByQueryTest.reindexFailsIfItsDestinationAliasGetsAnotherRouting`.

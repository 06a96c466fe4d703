# A reindex kept writing to a former write index

**Found by** an independent test of the fixes to jobs.

**How it showed.** After `is_write_index` had moved to another index, a running `_reindex` wrote the rest to the old one and reported success.

**Cause.** The job checked only that its index still had the alias.

**Fix.** It checks that a write to the alias still goes to that index, and otherwise fails with a 409.

**Cost.** The job must be started again.

**Test.** `WriteByQueryTest.reindexFailsIfItsDestinationAliasGetsAnotherWriteIndex`.

# A reindex kept reading through an alias that had been filtered or removed

**Found by** an independent tester. A credential with `read` on an alias ran a throttled reindex. After the alias got a filter, the job still copied the excluded listings, with their later edits.

**Cause.** Only the deletion of the credential, and changes of the alias that a job writes to, were checked after the start.

**Fix.** `JobScope` requires, in each new state and between the read and the write of each batch, that a grant covers each source index or one of its unfiltered aliases. Otherwise the job fails with a 403.
A scroll or point in time of that credential stays open: it holds only what the credential could read when it opened it.

**Cost.** One pass over the job's streams for each batch of a credential's reindex; not measured.

**Test.** `ConfinedCredentialTest.endsAReindexWhoseSourceAliasIsFilteredOrRemoved`.

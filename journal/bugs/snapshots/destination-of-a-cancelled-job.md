# The destination of a cancelled live reindex restored as a complete index

**Found by** a review of the docs, which stated it as behavior. After the job was repeated under the same index name, a restore onto that closed index gave the alias a half-filled one.

**Cause.** A job that ended without a swap removed every trace of itself from its destination.

**Fix.** That index keeps the phase `ABANDONED`. A restore that names it, or that would replace a closed index with it, fails unless it sets `partial`.

| rejected option | reason |
|---|---|
| Omit the index from snapshots, or from a restore by pattern | It takes clients' writes after the job, and can have their only copy. |
| Refuse every restore that selects it | A forgotten index would stop the recovery of a whole cluster, which reproduces only what the cluster had. |

**Cost.** One enum constant in format version 5. An abandoned index that an operator has completed by other means still needs `partial` when it is named. A job that ended before the finalization leaves no phase.

**Test.** `AbandonedDestinationTest`.

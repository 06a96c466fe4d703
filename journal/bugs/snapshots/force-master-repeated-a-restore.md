# `force-master` repeated a restore over newer files

**Found by** an independent test of the operator's tools. A master's disk was copied during a restore. After `force-master` on that copy, the data nodes
downloaded the snapshot over their stores. Health was green, and 1,200 of 1,500 documents remained. A review then found a second case: a restore
that the lost versions had aborted replaced the index that had been reopened for writes.

**Cause.** A restore assumed that a shard without an outcome had never served, and that a closed index had stayed closed.

**Fix.** If the index predates a rollback, a node first inspects its store and its log. If they have operations, it reports them as the restored shard.
A staged index that predates a rollback replaces the closed one only if such a shard has a later term than its snapshot, which proves that it was opened.
Otherwise both are kept, the staged one as the closed index `restored-ID`. Failing the restore instead would delete it when the other is opened.

**Cost.** After `force-master` during a restore onto a closed index, the operator can have to choose between two indices, or restore again.

**Test.** `RepeatedRestoreTest`.

# Existing sole copies got no witnesses at finalization

**Finder.** An independent test of the storage fixes.

**Symptom.** After `finalize-upgrade`, a shard's only in-sync copy returned with an old disk, and was promoted without an acknowledged sale.

**Cause.** `WalWitnessAssigner` scanned the shards in the batch that raises the format version. That batch is written in the previous
version, so the first assignment threw an exception, and the scan was not repeated. `ShardSupervisor` repeats its work after an exception.

**Fix.** The scan runs in the next batch.

**Test.** `WalWitnessAssignerTest`.

**Cost.** None.

# A sort on a new field lost shards (TC5)

**Found by** an independent test of the core.

**How it showed.** After an acknowledged write of a new field, a shard on a lagging node failed with "No mapping found", and was not searched again.

**Cause.** A refusal is repeated if another node reports a later state. But a node reported the version from before its wait for the write, and not the one with which it searched.

**Fix.** `ShardAcquisition` reports the version whose mappings it has applied.

**Cost.** None.

**Test.** `SearchConsistencyTest.repeatsARefusedSearchAfterAnotherNodeHasAppliedTheMappingDuringItsWait`.

# A scroll had documents whose fields its mapping lacked

**Found by** the independent test of the core (TC1).

**How it showed.** A delete by query with `must_not: {term: {renewed: true}}` deleted a listing whose acknowledged update had just set that field, as the first write to have it: in 4 of 120 rounds, with no fault.
A scroll or a point in time returned hits that contradicted its query for its whole life.

**Cause.** A node acquires a context's readers and then reads the mapping. A pool task later replaces each reader by the latest long-lived one, but kept that mapping. The query treated the new field as unmapped, and the primary trusted the match,
because the hit had the document's current sequence number. A job's scan had the same mistake: it took the mapping before its pool task, and evaluated later writes with it.

**Fix.** `ShardSearchService` reads the mapping again after the replacement. `BatchReader` reads it when it compiles a filter, after the document.

**Cost.** One read of the state for each context; not measured.

**Tests.** `SearchConsistencyTest.keepsAMappingInAPointInTimeThatIsAppliedBeforeItsReadersAreReplaced` and `FilteredWriteTest.scanEvaluatesItsFilterWithAMappingThatChangesWhileItWaits`.

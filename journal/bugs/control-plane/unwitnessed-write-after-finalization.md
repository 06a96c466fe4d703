# A sole copy acknowledged writes between the finalization and its first witnesses

**Found by** a code review, and reproduced in simulation.

**Symptom.** A shard's only in-sync copy acknowledged a write without a mark after it had applied the finalization. If the masters failed at that
moment, this lasted for their whole outage, and a rollback of the copy's disk could not be detected.

**Cause.** The master assigns the first witnesses one state version after the finalization, and a copy required marks only once it had witnesses.

**Fix.** A sole copy requires marks from format version 3 on, so its writes wait for the assignment. At any other time, the state version that leaves a
sole copy also assigns its witnesses: a temporary assertion found no sole copy without them in 6,000 simulator seeds.

**Test.** `FinalizationTest.soleCopyAcknowledgesNoWriteUntilItHasWitnesses`.

**Cost.** At the finalization, writes to shards with one in-sync copy wait for one more state version and up to 100 ms. If the masters fail between
the two versions, those writes wait for the next election.

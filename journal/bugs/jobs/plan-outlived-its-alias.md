# A job ran with a plan for an alias that had moved (TO5, TO7)

**Found by** an independent test of 0.4.0 during this round. A reindex copied an index that a swap had replaced, and a sorted one copied nothing and succeeded.

**Cause.** Each search of the plan resolved the names again. The master knew only the indices that a job writes.

**Fix.** The plan ends by resolving its names once more, and is repeated if they have changed. A job names the indices that it reads, so the master refuses it after a swap, and holds no writes while it runs.

**Cost.** One more resolution of the names for each job. The check on the master needs format version 5.

**Test.** `JobScenarioTest.sortedReindexIsPlannedAgainIfItsAliasMovesMeanwhile` and the two tests after it.

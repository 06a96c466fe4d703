# A job followed the wall clock of its new owner

**Found by** the author of the first fix of a job's time. With the new owner's clock 8 days ahead, a delete by query evaluated `now` 8 days late.

**Cause.** Only the owner kept the job's age on a monotonic clock, and a new owner computed it from its wall clock.

**Fix.** Every node keeps that age (`JobClocks`): from the job's start if its wall clock agrees with that, from a batch, or from another node, which it asks when it learns of an older job.
If no process has outlived the interruption, 8 days of downtime and a jump of 8 days look the same, and the job takes the median of a majority's wall clocks.
A time in the cluster state was rejected: it needs periodic commits, and still does not measure the time since the last one.

**Cost.** Two messages of format version 5. A node that joins while a job runs asks its owner, and a new owner that lacks the time waits up to 1 s for all nodes. Before an upgrade is finalized, such an owner uses its wall clock.

**Tests.** In `JobScenarioTest`: `searchesWithTheTimeOfTheJobUnderANewOwnerWhoseClockHasJumped` and `keepsTheTimeOfTheJobAcrossRestartsWithWrongClocks`.

# A job that moved lost its retries and throttled time

**Found by** a reading of the docs. `retries` and `throttled_millis` started again from 0 on a new owner.

**Cause.** Only the owner's memory had them.

**Fix.** Each batch stores both in its cursors, and a new owner continues from the highest. What the former owner counted after its last batch is lost with it;
recording that would need a change of the cluster state for each retry.

**Cost.** A few bytes in each cursor, in format version 3.

**Test.** `JobScenarioTest.newOwnerKeepsTheThrottledTimeOfTheFormerOne`.

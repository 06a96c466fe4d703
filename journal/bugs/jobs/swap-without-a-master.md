# Writes wait if all masters fail during a swap (open)

**Found by** a code review of the [live reindex](../../decisions/live-reindex.md), and reproduced in simulation. Writes to the alias wait until a master returns, although its shards are healthy.

**Cause.** The source's primaries hold writes for the swap, and only a change of the cluster state ends that hold.

**Why it stays.** A primary cannot distinguish failed masters from masters that are cut off from it and have moved the alias. If it lifted the hold after a timeout,
it could acknowledge a write that the destination never gets. If it sent the write to the destination, a master that had not moved the alias would discard it with the job.
So the wait is intended.

**Test.** `SwapScenarioTest.heldWriteWaitsForAMasterAndExecutesOnce`.

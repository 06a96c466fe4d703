# Without a master, a recovery target became a required copy (H3)

**Found by** an independent test. A move ended while no master ran, and its target then failed. Every write and get of the shard timed out, although both in-sync copies were healthy.

**Cause.** The primary requested the target's addition although it knew of no master. From then on commits require the copy, and only a master can end that.

**Fix.** A copy starts to join, and its addition is requested, only if a master has answered a heartbeat in the last 0.6 s. A failing copy stops joining also while another request is in flight.
Leaving the requested state when the call "was never sent" was rejected: in a bounded model, three readings of that rule put a stale copy in sync.

**Cost.** A join can wait for the next heartbeat reply. If the masters fail during the request itself, the primary cannot know whether it was committed, and the copy stays required.

**Test.** `PartialPublicationScenarioTest.failedRecoveryTargetBlocksNoWriteWithoutAMaster`.

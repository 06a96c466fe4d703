# The repair of a broken link to the elected master evicted a node

**Found** during the work on the [fix for a broken link](broken-link-to-the-master-evicted-a-node.md), which was incomplete; the commit names no finder. This file was written from commit 2b6ce6d8.

**How it showed.** A node stayed online while its link was broken, and could be marked offline just after the link was repaired.

**Cause.** The leader deferred the mark only while heartbeats or their replies were missing. The first heartbeat after the repair ended that, but proved no round trip yet, and the last proven one was overdue.

**Fix.** The link counts as broken until a heartbeat proves a round trip.

**Cost.** The deferral lasts until that heartbeat, within its limit of 10 s. It was not measured.

**Test.** `BrokenLinkScenarioTest.repairOfTheLinkAtAnyTimeEvictsNoNode` repairs each kind of fault after 0.3 to 7 s.

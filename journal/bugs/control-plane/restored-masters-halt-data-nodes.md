# Data nodes halted beside restored masters

**Found by** an independent test of the control plane. One data node joined masters that were restored from a backup. The other
data nodes exited with `delta 25 does not continue this node's cluster state`.

**Cause.** A lease poll and its reply had only a version, so a node fetched the deltas of the other history.

**Fix.** Both carry the sender's position in the lineage. The node with the higher version detects a divergence and ignores the
message, which therefore renews no lease either.

**Cost.** Two components in format version 3, which are dropped until an upgrade is finalized.

**Tests.** `JoinRefusalTest.runningNodesIgnoreADataNodeThatFollowsRestoredMasters`.

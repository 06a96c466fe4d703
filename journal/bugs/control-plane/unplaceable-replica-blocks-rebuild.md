# A replica without a target blocked the rebuilds and drains of its shard

**Found by** an independent test of the control plane. With one replica unassigned by the zone rule, a lost or drained copy was
never replaced.

**Cause.** `DemandAssessor` returned the demand for the missing copy, and never looked further.

**Fix.** The missing copy comes first only if a node can take it.

**Cost.** One more pass over the nodes for a shard that both lacks a copy and has one to replace.

**Tests.** `ConvergenceTest.replicaWithoutATargetDoesNotBlockTheReplacementOfAnother`.

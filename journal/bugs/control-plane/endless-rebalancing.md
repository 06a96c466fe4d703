# Rebalancing never ended on unequal machines

**Found by** an independent test of the control plane. An idle cluster with `group_size` moved 357 copies in 2 minutes.

**Cause.** To even out copy counts, a group on a weak node was divided although it was small enough to be merged again.

**Fix.** A group of at most `mergeUpTo` copies is never divided for that purpose.

**Cost.** A weak node can keep a few more copies than its share.

**Tests.** `ConvergenceTest.rebalancingEndsOnUnequalMachines`, in which 11 of 200 random clusters did not settle before.

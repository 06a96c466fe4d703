# `force-master` with a wrong clock reused terms (R11)

**Found by** a code review; release 0.4.0 had made it an assumption. With a clock behind the terms of the lost versions, two histories of a shard could get one term, and their copies then count as equal.

**Cause.** The command compares its clock only with the terms on the surviving master's disk. The lost terms are known only to the data nodes.

**Fix.** A node stores the highest primary term, mapping version and generation that it has applied, as the generation of its position. Masters already admit a lost position only under a higher generation,
so such a node refuses a rollback that does not pass its terms, and names the `--first-term` that does. No format changes.

**What remains.** If every node with the lost term is offline, the others start with the low term. That node refuses on its return, but the two histories may by then share a term, if they agree to the millisecond.
No machine that ran could have known the term.

**Cost.** One pass over the changes of each applied version.

**Test.** `OperatorRecoveryTest.nodesRefuseARollbackToATermThatTheyHaveUsed`.

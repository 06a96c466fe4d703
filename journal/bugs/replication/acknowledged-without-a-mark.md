# A sole master acknowledged a change that no witness had a mark of

**Found by** a code review, and reproduced in simulation. With its data nodes cleanly stopped, a sole master acknowledged a new index. A restart on an
earlier disk would have undone it, and no node could have noticed.

**Cause.** A sole master commits without a mark if it reaches no witness, so that a cluster of two machines survives the failure of the data node.
The acknowledgement depended only on state leases.

**Fix.** The commit stays, but the acknowledgement of a client's metadata change now needs a mark. Each attempt of the waiting client makes the master try
the witnesses again. Internal waits, and requests that only lead to shard data, need visibility alone.

**What no design detects.** The master can ask only the witnesses that its old disk names. If it names none, or none of them has run since the backup,
their answers are the same as after a crash at that time. A node that joined later and has applied a lost version refuses the master.

**Cost.** While a sole master reaches none of its witnesses, a metadata request waits for its timeout and answers `"acknowledged": false`; a change of a credential
answers 503. Both take effect. Format version 3 adds `AwaitAcknowledgement.needsMark`, so the rule applies once an upgrade is finalized.

**Test.** `SoleMasterTest.changeWithoutAMarkIsAcknowledgedOnceAWitnessReturns`. The undetected case is
`oldDiskIsDetectedAlthoughItsWitnessesHaveNotRunSince`, which is expected to fail.

**In 0.4.0.** That case is now an assumption in `docs/guarantees.md`, and its test is `rollbackThatNoOtherMachineHasSeenEqualsACrashAtTheTimeOfTheBackup`.

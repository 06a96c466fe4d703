# A stalled master disk was invisible (C13)

**Found by** an independent test. With the fsyncs of one follower blocked, health was green and `check-stop` approved the other follower. After that one and a data node were killed, health stayed green with 6 of 6 nodes.

**Cause.** A follower answers its leader without waiting for the disk, so the quorum check passed. Health came from the last committed state.

**Fix.** A Raft write that is pending for 5 s is reported as `cannotVote`. A leader that has committed nothing for 4 s although entries wait pauses its heartbeat replies and its failure detector, so nodes report that they have no master.
It does not step down, because no other leader could commit, and an election would restart the catch-up of a follower that the quorum waits for.

**Cost.** None without such a stall.

**Tests.** `StalledMasterScenarioTest.followerWithAStalledDiskIsReportedAsUnableToVote`, `nodesHaveNoMasterWhileNothingCanCommit`.

# No master was elected over slow links, or behind a master that only sent

**Found by** an independent test with delayed messages. Two masters that reached each other elected none for 45 s, with a round
trip of 300 ms or beside a master that received nothing.

**Cause.** Each repetition of a pre-vote, after 200 ms, was a new round that ignored earlier replies. Each granted pre-vote also
postponed the voter's own campaign, without a limit.

**Fix.** A pre-vote is repeated within one round for 2 s, and a voter yields at most once in that time. Backing off was rejected,
because it would delay the election after a long outage.

**Cost.** None measured; the bounds of `MasterFailoverTest` hold.

**Tests.** `RaftElectionTest.majorityElectsALeaderOverSlowLinks` and `voterThatOnlySendsDoesNotPreventAnElection`.

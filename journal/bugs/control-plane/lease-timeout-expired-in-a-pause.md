# A paused coordinator answered 503 although the masters ran

**Found by** a tester of 0.4.0, as 69 `cluster_block_exception`s from coordinators on paused hosts.

**Cause,** from reading. After a pause, the timer of a request's wait for the lease fires before the next renewal can arrive.

**Fix.** A wait whose timer fires at least 50 ms late is extended once by 1 s.

**Test.** `NoisyHostScenarioTest.leaseTimeoutThatExpiresInAPauseAwaitsTheNextRenewal`.

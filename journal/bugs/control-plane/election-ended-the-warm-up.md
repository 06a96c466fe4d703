# An election ended the warm-up of restarted nodes (M5)

**Found by** an independent test. After a restart of all data nodes and an election, a host was marked as slow within 25 s instead of after 90 s.

**Cause.** A new master took every process that had joined before its term as warm, in `SlowNodeDetector` and in the allocator.

**Fix.** From format version 5, each heartbeat has the uptime of its process.

**Cost.** One number in each heartbeat.

**Test.** `SlowNodeScenarioTest.electionDoesNotEndTheWarmUpOfRestartedNodes`.

# A blocked log stopped all failovers (R74, V102)

**Found by** two independent tests, which blocked the elected master's standard error. It stayed elected, failed nothing over for 60 s, and reported green.

**Cause.** Log lines were written on the calling thread, so the state loop blocked. Raft and the heartbeats run on the control loop, which did not watch the state loop.

**Fix.** A node's standard error is a `NonBlockingLogStream`, with a queue of 4 MiB and a thread of its own. Logback's asynchronous appender was not used, because it bounds events and not bytes, and covers no other output.
A master whose state loop has started no task for 5 s steps down, and does not campaign until the loop runs again.

**Cost.** Lines beyond the queue are dropped and counted, those of the audit log too. A `kill -9` loses the queued lines, and an exit waits up to 1 s for them.

**Tests.** `NonBlockingLogStreamTest`, `StalledMasterScenarioTest.masterWithAStalledStateLoopIsReplacedAndAShardFailsOver`.

# The failure of two of three data nodes stalled the third's writes (R22, R66)

**Found by** an independent tester. With all masters and an in-sync copy running, every write was a 503 for 50 s.

**Cause.** A majority of the lease witnesses could always grant leases, so the master could not fence a removed copy without half of them.

**Fix.** [Closed witnesses](../../decisions/closed-witnesses.md): a third of the witnesses suffices while they and all masters have not lost each other.

The tester's script now gets a 201 after 1 s, also after a rolling upgrade from 0.4.0 and its finalization. The three scripts that had stalled on this bug pass unchanged.

One earlier run of that script saw a write get no response for 90 s, despite its timeout of 5 s. That is unexplained: in 10 further stalls of the unfixed build, all 30 writes got their 503 within 5.1 s.

**Cost.** If all masters and a third of the witnesses fail within 0.4 s, searches stop. Heartbeats and lease replies have one more number. An open witness causes two state versions, at most every 10 s after the first three times. The CPU time is not measured.

**Tests.** `WitnessLossScenarioTest`, `ClosedWitnessScenarioTest`, `LeaseVoterChangeTest` and `LeaseHolderTest`.

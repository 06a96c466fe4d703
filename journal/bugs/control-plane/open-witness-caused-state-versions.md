# One open lease witness caused two state versions every 10 s

**Found** in the simulator, during the work on the [closed witnesses](../../decisions/closed-witnesses.md). No release has it. This file was written from commit 7b8e15c0.

**How it showed.** While one node lost 10% of its packets, the master replaced the witness group every 10 s. Every node must apply such a version before its next lease.

**Cause.** The master closed the witnesses whenever one was open, and the lossy link opened that one again at once.

**Fix.** `ClosingPacer` lets under 15% of the witnesses stay open for a minute.

**Cost.** For that minute, fewer witnesses can fail at once without stalling writes. It was not measured.

**Test.** `WitnessLossScenarioTest.witnessThatStaysOpenCausesFewStateVersions`.

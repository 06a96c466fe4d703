# The loss of the larger zone stalled writes if another master paused

**Found by** an independent tester, as a regression of [closed witnesses](../../decisions/closed-witnesses.md#unequal-zones). With data nodes in zones of 2 and 1, or 3 and 1, the larger zone was killed while a second master was paused for 0.5 s. Every later write was a 503.

**Cause.** Release 0.4.0 balanced these shapes to two witnesses, of which either could acknowledge a version. The new group depended on the single witness being closed. The pause opened it, and the version that closes it needs the old group.

**Fix.** In the shapes that 0.4.0 balanced to two, the single witness is mandatory (rule 19): every round needs its confirmation, so its report suffices whether it is open or not.

**Cost.** While most masters are down, searches in these shapes need that witness, as in 0.4.0. A zone with over three quarters of the data nodes keeps the stall, which 0.4.0 had without any pause.

**Tests.** `WitnessLossScenarioTest.writesSurviveTheLargerZoneAndAPausedMaster` and `ClosedWitnessScenarioTest.largerZoneGrantsNoLeaseWithoutAnOpenMandatoryWitness`. `LeaseKnownIssuesTest.writesSurviveAMuchLargerZoneAndAPausedMaster` is expected to fail.

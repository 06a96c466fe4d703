# One broken link and a master outage stopped two of three data nodes

**Found by** an independent tester, as a regression of [closed witnesses](../../decisions/closed-witnesses.md#relayed-openings). With the link between two data nodes broken and all masters killed, both answered 503 although each reached two of three witnesses. So did a node that was paused while the masters and then another data node failed.

**Cause.** A holder learned that a witness is open only from that witness's own reply, so it never had a large quorum. A minority had the same dependency.

**Fix.** Each reply lists the witnesses that its sender knows to be open (rule 18).

**Cost.** A reply has up to 15 node IDs while witnesses are open, and one more byte otherwise. The CPU time is not measured.

**Tests.** `WitnessLossScenarioTest.searchesSurviveAllMastersWithABrokenLink`, its variant for a minority, and `pausedNodeServesAfterAllMastersAndLaterADataNode`. In `ClosedWitnessScenarioTest`, `openWitnessIsRelayedOnlyWithItsVersion` and `relayedWitnessIsOpenOnlyForItsGroup` give a stale lease without their conditions.

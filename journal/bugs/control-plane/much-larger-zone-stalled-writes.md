# The loss of a much larger zone stalled all writes (TC2, UC1)

**Found by** independent testers, with zones of 5 and 1 data nodes, and with zones of 3 and 1 that lost both of their witnesses.

**Cause.** The master needed half of the witnesses, and [no selection](two-lease-witnesses.md) puts half of them into a small zone without leaving too few.

**Fix.** The witnesses outside a dominant zone or host are a [closed quorum](../../decisions/closed-witnesses.md#unequal-zones) of their own. Zones of 3 and 1, or 2 and 1, nodes then keep all their nodes as witnesses, and the single one is [mandatory](open-minority-stalled-writes.md).

On real processes with zones of 5 and 1, a write succeeded 0.6 s after the kill of the larger zone and its master. A zone that rejoins node by node no longer reduces the witnesses to two.

**Cost.** If most masters and all nodes of the smaller zone fail within 0.4 s, searches stop. The bug remains with a sole master, with masters that hold data, and with most masters in the smaller zone: there the rule would let the loss of one machine or zone end all searches.

**Tests.** `WitnessLossScenarioTest.writesSurviveAnyZoneWithOneMaster` and `writesSurviveOneDataNodeOfEachZone`. They replace a test that expected a selection which cannot exist.

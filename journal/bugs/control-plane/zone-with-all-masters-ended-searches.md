# With closed witnesses, the loss of a zone with all masters ended every lease

**Found** during the work on the [closed witnesses](../../decisions/closed-witnesses.md), whose regression it was; the commit names no finder. No release has it. This file was written from commit 0ceef440.

**How it showed.** All masters and one of three data nodes share a zone, which fails. The other data nodes got no lease, so they served no searches.

**Cause.** Without masters, closed witnesses grant a lease only with their large quorum. That assumes that all masters and a third of the witnesses do not fail together, but here one failure takes both.

**Fix.** A group keeps the majority as its only quorum if all masters and a third of its members share a zone or a host.

**Cost.** In such a cluster, the loss of most witnesses stalls writes, as in release 0.4.0. It was not measured.

**Test.** `WitnessLossScenarioTest.searchesSurviveAZoneWithAllMasters`.

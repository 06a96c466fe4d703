# The simulator required liveness outside the promises

**Found by** one of 50,000 seeds, and by the analysis of an earlier one. Both errors were in the final checks, and the product is unchanged.

| symptom | cause | fix |
|---|---|---|
| A node retained files although every promotion was proven. | Two disks that were rolled back without a trace had elected a primary, and the intact copy rightly kept its later writes. | This check exempts such shards, as the other checks do. |
| A shard could lack a primary after the loss of one node of a green cluster. | Its other copy was on a node that was marked as slow, and left the in-sync set. | The check first requires that every mark is cleared. |

**Tests.** `OldDiskScenarioTest.intactCopyRetainsItsFilesAfterTwoOldDisksHaveElectedAPrimary` and `SlowNodeScenarioTest.checkOfAvailabilityWaitsUntilNoNodeIsSlow`.

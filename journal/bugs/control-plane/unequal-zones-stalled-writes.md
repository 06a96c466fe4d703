# The loss of the larger of two zones stalled all writes (TC2)

**Found by** an independent test with three data nodes in one zone and one in the other. The manual promises that the loss of either of two zones never stalls.

**Cause.** `WitnessSelector` balanced the lease witnesses only if that dropped at most a third of them.

**Fix.** Two zones have equally many witnesses if the smaller has at least a quarter of the data nodes. The first fix had no such bound: see `two-lease-witnesses.md`.

**Cost.** Zones of 3 and 1 nodes have one witness each. Without masters, the failure of one of those two then ends all leases.

**Test.** `WitnessSelectorTest.spreadsOverZones`.

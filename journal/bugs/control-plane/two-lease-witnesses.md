# Two unequal zones had only two lease witnesses (UC1)

**Found by** an independent test of the fix of TC2, with zones of 5 and 1 data nodes. Two failures stalled all writes, and without a master one failure ended all searches. One node with a mistyped zone gave a cluster of any size that shape.

**Cause.** `WitnessSelector` gave two zones equally many witnesses, however small one of them was.

**Fix.** It does so only if the smaller zone has at least a quarter of the data nodes. Otherwise the rule of 0.4.0 applies.

**Cost.** No selection serves both cases: half of the witnesses survive the loss of the larger zone only if it has no more of them than the smaller zone has nodes. So TC2 is open again for zones such as 5 and 1, and zones of 3 and 1 keep two witnesses.

**Test.** `WitnessSelectorTest.spreadsOverZones`. With dedicated masters, both cases were later [fixed by a quorum rule](much-larger-zone-stalled-writes.md).

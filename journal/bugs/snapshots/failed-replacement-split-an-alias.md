# One failed replacement left an alias on two indices, or on the wrong one (TO4)

**Found by** an independent test of 0.4.0 during this round. The alias returned a listing as active and as sold, or returned nothing.

**Cause.** Each index of a restore was installed by itself, although an alias moved between them.

**Fix.** A replacement fails together with each one that it exchanges an alias with. A new index gives back an alias that a closed index keeps.

**Cost.** One damaged blob can fail the replacement of several indices.

**Test.** `BackupComponentTest.keepsAMovedAliasOnItsClosedIndexIfAReplacementFails`.

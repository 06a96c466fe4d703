# Two restores gave one alias to two indices (O6)

**Found by** an independent test of 0.4.0. The alias returned a listing both as sold and as for sale.

**Cause.** Only the receiving node checked the aliases, on a state from before it read the repository.

**Fix.** The request carries the rule, and the master applies it to the state that it changes.

**Cost.** The check on the master begins when the upgrade to format version 5 is finalized.

**Test.** `BackupComponentTest.refusesAnAliasThatAnotherIndexHasGotWhileTheSnapshotWasRead`.

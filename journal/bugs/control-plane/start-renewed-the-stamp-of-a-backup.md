# One start of a restored master defeated the stamp of `force-master`

**Found by** an independent test of the stamp. `force-master` refused a restored backup, but accepted it without `--accept-data-loss` once that master had been started alone and stopped. An index that was created after the backup was lost.

**Cause.** Each start renewed the stamp before any contact with a quorum, and the stored state still showed a correct stop.

**Fix.** The stamp's record has the boot ID of the start, and the command requires that the stored state names that boot. The log then has all changes up to that start.
Renewing the stamp when a state is applied was rejected, because an applied state does not prove what the master's own log holds.

**Cost.** After a start without a quorum, the original directory is refused too, until the masters have been started together and stopped again.

**Test.** `MasterReductionTest.forceMasterRefusesARestoredDirectoryAfterAStartWithoutQuorum`.

# A restore installed the zones of the lost cluster (O9)

**Found by** an independent test of 0.4.0. No new node of the cluster's own zones could join afterwards.

**Cause.** `cluster.zones` was not among the settings that a restore keeps.

**Fix.** It is now.

**Cost.** None.

**Test.** `BackupComponentTest.restoresNoDeclaredZones`.

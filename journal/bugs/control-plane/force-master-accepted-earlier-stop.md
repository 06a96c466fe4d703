# `force-master` accepted a master that had stopped before another (UC3)

**Found by** an independent test of the fix of C2, with an overlapping restart: m1 stopped, m0 stopped, and m1 returned. The command accepted m0 without `--accept-data-loss`, although m0 lacked an acknowledged index.

**Cause.** `StopOrder` took any master whose stop had ended the quorum for the last one.

**Fix.** It no longer does if the master has announced its stop while another voter was running and not stopping.

**Still open.** If all three stop and the cluster later goes on without the last one, or its disk is a backup from that stop, the disk is the same as after a correct stop. (In two attempts, the other two could not vote without it, because they lacked its witness marks; so the test uses a backup.) Only the other disks show the difference, and the command does not read them.

**Cost.** The second of three masters to stop needs `--accept-data-loss`.

**Test.** `MasterReductionTest.forceMasterRefusesAMasterThatStoppedBeforeAnother`. `forceMasterRefusesAnOutdatedDiskOfTheLastMaster` is expected to fail.

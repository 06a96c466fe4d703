# `force-master` accepted a master that had stopped before another (UC3)

**Found by** an independent test of the fix of C2, with an overlapping restart: m1 stopped, m0 stopped, and m1 returned. The command accepted m0 without `--accept-data-loss`, although m0 lacked an acknowledged index.

**Cause.** `StopOrder` took any master whose stop had ended the quorum for the last one.

**Fix.** It no longer does if the master has announced its stop while another voter was running and not stopping.

A backup from a correct stop has the same bytes as the original, although the cluster can have run since. So each start of a master creates an empty file and records its `ctime` (`DirectoryStamp`), which `cp`, `rsync` and `tar` cannot keep.
The command needs `--accept-data-loss` unless the two agree. The inode number was rejected, because a restore in place keeps it. A probe of the other masters' addresses finds nothing once they have stopped.

**What cannot be fixed.** A snapshot of the whole file system keeps the `ctime` too. Every input of the command is then that of a correct stop, which it must accept. Only another machine can know of the later changes, and a data node that does refuses the master.
This is the stated limit of a sole master's disk.

**Cost.** The second of three masters to stop needs `--accept-data-loss`. After a copy, a `chown -R` or a last start by 0.4.0, the masters must be started and stopped once more.

**Test.** `MasterReductionTest.forceMasterRefusesAMasterThatStoppedBeforeAnother` and `forceMasterRefusesAnOutdatedDiskOfTheLastMaster`.

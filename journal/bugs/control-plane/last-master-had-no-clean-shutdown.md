# The reduction to one master left its own shards red (UC4)

**Found by** an independent test of the documented procedure, with three nodes that have both roles.

**Cause.** The last master has no quorum, so it recorded no clean shutdown. Its copies then waited for a comparison with those of the node that had stopped before it.

**Attempt, in b715e149.** A node with both roles stores its shutdown token on its disk even without a master. When it starts as the only voter, `DiskAssessment` accepts that token. The masters' record would be on the same disk, so it could prove no more.

**Why it was undone.** It trades red shards, which an operator can resolve, for a silent loss. Such a stop waits up to 2 s for a master. If the cluster went on after that stop and before `force-master`, which the command cannot detect (`force-master-accepted-earlier-stop.md`), these shards now serve without the later writes; before, they asked for `--accept-data-loss`.

**Why no rule on that node can fix it.** Its disk has the same bytes whether the other two stayed down, or started again and acknowledged writes. Only their disks differ, and they are not asked. A reduction through Raft would avoid the question, but is a new protocol.

**Remedy.** The other two start with `--roles data`, so that the copies are compared, and are then drained. The manual now says so. That step is needed anyway for a shard without a copy on the remaining master.

**Test.** `MasterReductionTest.shardsOfTheLastMasterServeWithoutTheCopiesOfTheOthers` is expected to fail. `shardsServeOnceTheOtherMastersHaveRestartedAsDataNodes` checks the remedy.

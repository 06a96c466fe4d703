# The reduction to one master left its own shards red (UC4)

**Found by** an independent test of the documented procedure, with three nodes that have both roles.

**Cause.** The last master has no quorum, so it recorded no clean shutdown. Its copies then waited for a comparison with those of the node that had stopped before it.

**Attempt, in b715e149.** A node with both roles stores its shutdown token on its disk even without a master. When it starts as the only voter, `DiskAssessment` accepts that token. The masters' record would be on the same disk, so it could prove no more.

**Why it was undone.** It trades red shards, which an operator can resolve, for a silent loss. Such a stop waits up to 2 s for a master. If the cluster went on after that stop and before `force-master`, which the command cannot detect (`force-master-accepted-earlier-stop.md`), these shards now serve without the later writes; before, they asked for `--accept-data-loss`.

**Test.** `MasterReductionTest.shardsOfTheLastMasterServeWithoutTheCopiesOfTheOthers` is expected to fail.

# A shard served nothing after `force-master` lost a mapping change

**Found by** an independent test of the control plane. Every request to the shard got a 503, also after restarts.

**Cause.** A copy waits for the mapping version of each operation in its log, and the surviving master had a lower one.

**Fix.** The rollback gives every mapping a version above the lost ones, as it does for primary terms. So no version number gets a
second meaning either.

**Cost.** None outside an unsafe recovery.

**Tests.** `RollbackTest.mappingVersionPassesTheLostOnes`.

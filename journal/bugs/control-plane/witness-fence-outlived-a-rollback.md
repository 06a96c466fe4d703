# A witness's fence outlived `force-master`

**Found by** an independent test of the core. After `force-master` on a backup, every write to a sole copy on one node timed out while health was green.

**Cause.** A witness refuses WAL positions from state versions before the node's latest join. The rollback moved the versions back, and the fence stayed.

**Fix.** Fences and marks carry the state's generation, which each rollback raises, and compare it first.

**Cost.** One more number in `WalMark.Store`, `WalMark.Read` and `witness/wal-marks`, none of which has been released.

**Test.** `WalMarkStoreTest`.

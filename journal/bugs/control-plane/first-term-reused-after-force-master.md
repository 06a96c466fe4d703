# A shard reused its first term after `force-master`

**Found by** an independent test of the control plane. Lost state versions had started a shard, which acknowledged 100 writes.
After `force-master` it started on another node, again in term 1, and the first node deleted its files.

**Cause.** The rollback raised only terms above 0, and two logs with equal terms count as equal.

**Fix.** A shard of an index from before the latest rollback starts a new history above the lost terms when it gets its first
primary, whether by allocation, by a restore or by an operator. Only its primary starts in sync, because its nodes can hold
different files. The shard keeps term 0 until then, which the rest of the code reads as "never started".

**Cost.** None outside an unsafe recovery.

**Tests.** `RollbackTest`.

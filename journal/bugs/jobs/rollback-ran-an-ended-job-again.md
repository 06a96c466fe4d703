# `force-master` ran an ended job again (TO13)

**Found by** an independent test of 0.4.0 during this round. A delete by query deleted the 50 matches that clients had written after its end, and `count++` ran twice.

**Cause.** The master's old disk had the job as running, and the shards had dropped its cursors.

**Fix.** The state change that accepts the rollback cancels every running job, which then ends with a 409.

**Cost.** A job that really was running must be started again.

**Test.** `JobRollbackTest`.

# An idle term blocked the replacement of corrupt files

**Found by** seed 59,469 of the simulator. A shard stayed yellow until its next client request. No data was at risk.

**Cause.** A new primary establishes its term only after it has removed the offline in-sync copy, and removes that only while a request or a recovery waits. The replacement had corrupt files, which it may delete only
after `FetchHistory`, and the primary refused that without an established term. The copy never reached the state that counts as a recovery.

**Fix.** The request of an assigned copy counts as a waiter. That of unassigned files does not, so they never cost a shard a promotable copy.

**Test.** `FileRetentionTest.corruptFilesAreReplacedWhileAnIdleTermWaitsForAnOfflineCopy`.

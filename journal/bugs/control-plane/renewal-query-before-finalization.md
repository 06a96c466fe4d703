# The master sent a message of version 5 before the finalization

**Found by** CI. `RevokedCredentialTest` cuts off a node of a cluster with format version 4, and it was written at the same time as the query.

**Cause.** `FailureDetector` asked every silent node for its last lease renewal. The codec refuses that message in an unfinalized cluster, so the task threw an exception on the master's state loop. The random simulations and two recorded rolling upgrades had not shown it.

**Fix.** `Feature.RENEWAL_QUERIES` gates the query. The other new messages, those of delegated searches and of a job's time, already had features.

**Cost.** Until the finalization, a stalled connection can evict a running node, as in 0.4.0.

**Test.** `RevokedCredentialTest.cutOffNodeOfAnUnfinalizedClusterRepeatsOnlyAnAuthorizedRequest`.

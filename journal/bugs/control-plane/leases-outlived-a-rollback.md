# Cut-off data nodes kept their leases after `force-master`

**Found by** an independent tester. A master crashed while two of three data nodes were down. Those returned, the other masters' disks were lost, and the two nodes were cut off.
After `force-master --accept-data-loss`, a write was acknowledged, and both nodes returned the sold listing for as long as the partition lasted. Release 0.4.0 has it too.

**Cause.** The forced master trusted three parts of its state that the discarded versions had changed: the lease witnesses, the offline marks, and the in-sync sets.

**Fix.** Rule 20 of the state lease, in `RollbackBarrier`. The rollback lists all data nodes in a replaced grantor group, and gives every shard one fence. Nothing is acknowledged until each listed node has sent a heartbeat
of the new generation, or is replaced, confirmed or forgotten. No message or stored field is new. Three masters become one without a rollback, so that procedure is unchanged.

**What does not suffice,** from reading the code.

| idea | gap |
|---|---|
| One replaced group for each node, under the existing rules | A version is also acknowledged once all *online* nodes have it. A clean shutdown in the restored state counts as a stop, and a node that moved in a discarded version never counts. |
| Only holding back the acknowledged version | A shard without a fence does not wait for it, and the restored routing had one copy and no fence. |
| Comparing reported versions | Discarded versions have the same numbers as the new ones. |

The first implementation compared the generation in a heartbeat's position, and stalled every rollback in the tests: that field is the highest term that the node has applied. The master now looks the position up in its lineage.

**Still open: nodes that the restored state lacks.** Take two histories with the same restored disk. In one, the cluster ended there. In the other, data nodes joined, became most of the witnesses, and were cut off.
The forced master has the same disk and gets the same messages in both, and must take writes in the first. The cut-off nodes see only a loss of the masters, through which they must keep serving.
So no rule tells them apart. The command's output and the guide therefore say to stop all data nodes first. That also covers a cut-off shard that keeps taking writes, which the rollback discards.

**Cost.** After a rollback, writes and metadata acknowledgements wait for every data node, so one that does not return needs `confirm-stopped` or `forget`. The error and health say so. Without a rollback, the master scans a few groups more for each report; not measured.

**Tests.** `LeaseVoterChangeTest.forcedMasterAwaitsNodesThatHaveJoinedInDiscardedVersions` and `OperatorRecoveryTest.writesAfterForceMasterWaitForEachDataNode`. `LeaseVoterChangeTest.forcedMasterAwaitsNodesThatItsStateLacks` is expected to fail.

**A second tester** found that an index with a `refresh_interval` did not wait, because its writes skip fences, so cut-off nodes answered stale gets. Its writes now wait while the barrier is listed, and the test in `OperatorRecoveryTest` covers both kinds of index.

# A node that returned from a partition failed a transfer

**Found by** an independent test of the operator's tools. An isolated node used its five attempts, returned, and reported the failure while another node was
completing the shard. The restore stayed red, or the snapshot was `FAILED`.

**Cause.** The master checked the sender only for a successful download.

**Fix.** It takes a failure only from the copy that is responsible for the shard now, and only if its node has not been offline since its first attempt. Otherwise
the node starts its attempts again. A missing primary, and the failure of a whole snapshot, count only from the elected master.

**Cost.** The report has one more field in format version 3. With version 2, a node that is responsible again can still report an old failure.

**Tests.** `BackupComponentTest.ignoresTheFailuresThatANodeHadWhileItWasOffline` and `ignoresTheFailuresOfADeposedMaster`.

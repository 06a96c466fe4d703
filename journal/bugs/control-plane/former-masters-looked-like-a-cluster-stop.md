# Former masters made each SIGTERM look like a stop of the cluster (C8)

**Found by** an independent test. After three masters had become one, a data node exited without waiting for a catch-up, and health was red.

**Cause.** `GracefulStop.isQuorumStopping` counted all registered masters, and the two former ones kept their `shuttingDown` flag.

**Fix.** It counts the voters. That has no cost.

**Test.** `GracefulStopTest.dataNodeDetectsAnOfflineFollowerThatEndsTheQuorum`.

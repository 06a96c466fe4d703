# Data nodes missed the stop of a follower that ended the quorum

**Found by** an independent test of the [fix for the elected master](missed-stop-of-the-master.md). Two of three masters got SIGTERM, then the data nodes behind a load balancer, and then
the elected master. The second follower exited first, no data node recorded a clean shutdown, and 4 of 6 shards stayed red after a restart without one node.

**Cause.** A data node announces its stop early only if the quorum is stopping, and it counted an offline master only if that was the elected one.

**Fix.** Every master that has announced its stop counts, if the remaining ones are no quorum.

**Cost.** A master that is stopped while another one is already stopped, and thereby ends the quorum, gets no new shard or job during its grace period.

**Test.** `GracefulStopTest.dataNodeDetectsAnOfflineFollowerThatEndsTheQuorum`.

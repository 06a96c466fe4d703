# A stop of the whole cluster recorded no clean shutdown behind a load balancer

**Found by** an independent test of the control plane. The masters exited after 3 s and the data nodes after 12 s, without their
tokens. Shards then stayed red while one node was away.

**Cause.** A node announced its stop only after its grace period and its clients, and a master waits 2 s for announcements.

**Fix.** A node that sees the masters' quorum stopping announces its own stop at once. A master that is needed for the quorum waits for as long as the steps of such a node can
take.

The first fix announced every stop at its start. An independent test of it showed that the only data node then created no index and ran no job during its grace period.

**Cost.** While the whole cluster stops, a node in its grace period gets no new shard and no job.

**Tests.** `GracefulStopTest.masterOutlastsTheDataNodesInAStopOfTheWholeCluster` and `onlyNodeCreatesIndicesAndRunsJobsDuringItsGracePeriod`.

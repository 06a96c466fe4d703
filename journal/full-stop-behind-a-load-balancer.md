# A stop of the whole cluster recorded no clean shutdown behind a load balancer

**Found by** an independent test of the control plane. The masters exited after 3 s and the data nodes after 12 s, without their
tokens. Shards then stayed red while one node was away.

**Cause.** A node announced its stop only after its grace period and its clients, and a master waits 2 s for announcements.

**Fix.** A node announces its stop first. A master that is needed for the quorum waits for as long as the steps of such a node can
take.

**Cost.** Primaries and jobs leave a stopping node at the start of its grace period, and it gets no new shard during that period.

**Tests.** `GracefulStopTest.masterOutlastsTheDataNodesInAStopOfTheWholeCluster`.

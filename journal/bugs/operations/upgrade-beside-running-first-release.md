# A directory of 0.1.0 was converted while that release still ran

**Found by** a review of the upgrade, for a master beside running data nodes, and an independent test of the operator's
procedures, for a node beside a paused master. Release 0.1.0 then refused the converted directory.

**Cause.** A new node probed only the listed masters, and took 500 ms of silence for a later release.

**Fix.** A later release is recognized by its closing a connection of the first protocol. A process that closes neither kind is
probed again: a master without a limit, and a data node for 30 s. A master reads the addresses of the data nodes from its log,
without changing it, and probes them too.

**Cost.** The first start after 0.1.0 reads the Raft log twice, and waits for a paused node. A node that is unreachable at that
moment is still taken for stopped, and a data node cannot know the other data nodes.

**Tests.** `FirstReleaseRefusalTest`.

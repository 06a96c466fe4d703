# `auto_expand_replicas` bypassed the shard limit (C7)

**Found by** a test of the control plane.

**How it showed.** An index of 400 shards with `1024-all` had 409,600 copies on one node, and a request for the cluster state ended the node.

**Cause.** The limit counted `number_of_replicas`, which the master raised afterwards.

**Fix.** The limit counts the minimum of the range. Above that, an index has at most one copy of each shard on each node.

**Cost.** Such a request is a 400.

**Test.** `MetadataComponentTest.countsTheMinimumOfAnExpandingReplicaCountTowardTheShardLimit`.

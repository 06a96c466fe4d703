# `auto_expand_replicas` counted a node twice, and grew past the copy limit (C10, C7)

**Found by** an independent test. A node that returned with an empty disk raised the replica count by one for a minute, and health was yellow.

**Cause.** The expander waited for a node whose address already had a new disk. It also added replicas above the minimum of the range without looking at `cluster.max_shards_per_node`.

**Fix.** The expander and the rebuild share one rule for the wait, and the expansion stops at the limit. [The minimum of the range](expanded-replicas-bypassed-the-shard-limit.md) is counted when it is set.

**Cost.** None.

**Test.** `PlacementSettingsTest.nodeThatReturnsWithAnEmptyDiskCountsOnce`, `expansionStaysWithinTheCopyLimit`.

# Replicas took the slots of primaries (C11)

**Found by** an independent test. With `spread` and `total_shards_per_node: 3`, six shards on three nodes stayed red.

**Cause.** All copies of one shard were placed before the next shard.

**Fix.** An index with that limit gets one copy of each shard first.

**Cost.** None.

**Test.** `PlacementSettingsTest.replicasTakeNoSlotThatAPrimaryNeeds`.

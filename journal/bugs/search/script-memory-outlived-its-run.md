# Memory of scripts outlived its reservation (S1, S2, S3)

**Found by** an independent test of 0.4.0. Three searches each ended a node with 1 GB of heap.

**Cause.** Each script field kept its parsed `_source`, `doc.containsKey` cached names of any length, and compiled regex literals were not counted.

**Fix.** The source is dropped after the run, only short names are cached, and patterns count in their task and in the weight of the cache of classes.

**Cost.** Each script field still parses the source for itself.

**Test.** `ScriptRetentionTest`, `ScriptMemoryTest`.

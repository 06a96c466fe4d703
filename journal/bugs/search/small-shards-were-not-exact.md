# Small shards were not searched exactly by `knn` (F4)

**Found by** a tester of release 0.4.0: 13 of 200 searches of 8 small shards on one node missed a neighbor.

**Cause.** The limit was compared with the rows of the node's whole group of shards, deleted ones included.

**Fix.** Each shard is decided by its own live vectors. They are counted only if the numbers of rows and deletions leave the result open.

**Cost.** A node reads up to 1,048,576 components for each small shard, instead of in all. Not timed.

**Test.** `KnnExactnessTest.searchesEachSmallShardOfAGroupExactly`.

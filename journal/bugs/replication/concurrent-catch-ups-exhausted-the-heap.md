# Concurrent catch-ups exhausted the heap at every start

**Found by** an independent test of 0.4.0 (D4).

**How it showed.** With 512 MB and 60 shards with documents of 16 MB, the node with every in-sync copy exited when its peer returned, and again after each restart.

**Cause.** Nothing limited the number of catch-ups or of reads of the WAL for them. Each read its batch before it waited for the throttle, and kept the previous one.

**Fix.** Both nodes admit catch-ups by a number that follows the heap, and so does the primary for reads of its WAL. The source drops a batch when the next one is requested, and the limit on a document counts its head. A budget of bytes for each batch was designed first, and deadlocks: the source must keep a batch until the next request, for which the target can be waiting for its own budget.

**Cost.** With less than 1 GB of heap, a node runs one catch-up at a time in each direction. The time to green was not measured.

**Tests.** `CatchUpTest.catchUpsOfManyShardsTakeTurns`.

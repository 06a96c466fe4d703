# SIGTERM under overload closed accepted bulk requests without a response

**Found by** an independent tester. While searches saturated the cluster, 99 and 100 of 100 bulk requests got no response, although most of their documents were stored. The node exited after 13 to 15 s.

**Cause.** `GracefulStop` waited a fixed 10 s for client requests, and then answered only reads and the clients of jobs and snapshots.

**Fix.** The stop goes on waiting while a primary has an unanswered write of a client, for the unused part of `--shutdown-catch-up-timeout`, so the longest stop still fits in 180 s.
`DocumentCoordinator.abortWrites` then ends each write with item results: a 429 for an item that was never sent, and an unknown outcome for the others.
Two seconds later, each remaining request, such as a force merge, gets a 503 with an unknown outcome.

A write that only waits for a primary or for active copies does not extend the stop. Neither does any write in a stop of the whole cluster, because the masters would exit before this node has recorded its clean shutdown.

**Cost.** A stop with executing writes takes up to 60 s longer, and one with other unanswered requests up to 5 s. The longest stop is 168 s instead of 160 s. A write reads one more volatile flag for each shard; that was not measured.

**Test.** `StopWithPendingWritesTest`. On two cores, the tester's script got no response to 100 of 100 requests before the fix. With it, all 40,000 documents were acknowledged, and the stop took 15 s.

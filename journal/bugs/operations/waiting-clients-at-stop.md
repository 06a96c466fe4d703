# SIGTERM closed the connection of a waiting client

An independent test of clients found this.

**How it showed.** A client waited for a `_delete_by_query` with `max_docs: 300` on a node that was stopped. The connection closed after 11 s,
opensearch-py repeated the request, and 410 documents were deleted. A write with `refresh=wait_for` lost its response in the same way.

**Cause.** The stop waited 10 s for open requests, and did nothing to complete them.

**Fix.** The node refreshes the shards of waiting writes. After 8 s it answers a client that waits for a job with a 408, which no client repeats, and names the task.

**Cost.** That client gets an error, and has to read the outcome from `_tasks`.

**Test.** `GracefulStopTest.answersClientsThatWaitForAJobOrARefresh`.

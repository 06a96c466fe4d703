# No repository could be registered on MinIO

**Found by** the review of 0.4.0 (V106).

**How it showed.** The registration was a 500, "The target server failed to respond".

**Cause.** MinIO closes a connection after a 412 without saying so. The three losers of the verification left three such connections in the pool, and the SDK makes three attempts.

**Fix.** `S3BlobStore` repeats a call that ended on a closed or reset connection, often enough to empty the whole pool. More attempts in the SDK were rejected, because they would also multiply the timeouts. `bin/test-s3` now runs against MinIO too.

**Cost.** A server that closes every connection gets up to 54 attempts instead of 3 before a call fails.

**Tests.** `BlobStoreTest.repeatsACallUntilItHasUsedUpTheClosedConnections`, and `bin/test-s3`.

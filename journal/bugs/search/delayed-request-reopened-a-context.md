# A delayed request opened a scroll's context in a restarted node (R107)

**Found by** an independent test with a delaying proxy.

**How it showed.** A scroll ended without a failure, with one ID twice and another never.

**Cause.** `OpenContext` and the pages went to an address. A new process accepted the delayed opening, and served the pages from later readers.

**Fix.** `ShardsRequest.bootId` names the process in each request that opens or searches a context. Another process refuses it.

**Cost.** About 9 bytes in such a request, and 1 in any other. It applies once the upgrade from 0.4.0 is finalized.

**Test.** `ScrollRetryTest.failsAScrollWhoseOpeningRequestReachesARestartedNode`.

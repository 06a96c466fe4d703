# An ordinary failover failed harmless searches with a 500

**Found by** the test of the fixes of 0.5.0 (UM2).

**How it showed.** A `kill -9` during an import failed script searches with `request_ended_node_exception`.

**Cause.** The guard took the smaller of the task's allocations and the old generation's growth for the task's growth. The first was garbage, and the second was the import's. The caller also never withdrew the report.

**Fix.** The guard can stop a task at each check, so only the allocations since the last check count. A later report withdraws the danger. A threshold of 90% was not chosen: an import reaches it too, and a doubling array skips it.

**Cost.** While any task has allocated 1/256 of the heap, each check reads the thread's allocation counter (not measured). A harmless library call that allocates an eighth of the heap while other work fills it is still blamed if the node is killed during that call.

**Narrowed later.** No task is blamed while all tasks together have allocated less than half of the old generation's growth. The sum is needed because one search can run as several tasks. Above that share,
the JVM does not say whose objects have survived, so that case keeps an expected failure. The rule costs one sum in each check of the monitor. A fatal search that writes outgrow two to one is now retried.

**Tests.** `FatalSearchTest.retriesASearchThatTheGuardCanStopWhileOtherWorkFillsTheHeap`, `retriesASearchThatAllocatesGarbageWithoutACheckWhileOtherWorkFillsTheHeap` and `retriesASearchAfterACollectionHasFreedTheHeap`.

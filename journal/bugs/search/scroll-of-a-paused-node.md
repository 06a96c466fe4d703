# A scroll looked expired while its node was paused

**Found by** an independent test of the core. During a pause of 4 s, other nodes answered 404 for a scroll that continued afterwards,
so clients gave up.

**Cause.** An offline node was treated like one that has lost its contexts.

**Fix.** The status is 503 while the node is offline, and 404 once it has restarted or has been removed.

**Cost.** A client of a node that has died retries before it gives up.

**Test.** `ScrollRetryTest.answersWithARetryableStatusWhileTheNodeOfTheScrollIsOffline`.

# A search waited for a frozen copy although the other could answer (M2)

**Found by** an independent test. Without a master, one copy was frozen and the other had a link delay of 250 ms. The search failed at its timeout.

**Cause.** A node waits 10 ms for its lease in a shard's first pass. While the request to the frozen node was in flight, the pass never ended, so each repetition got 10 ms again.

**Fix.** Each repetition after a refusal doubles the wait, up to the 3 s of later passes. With the long wait at once, every stalled search would hold a waiter on the refusing node. That has no cost without a stalled request.

**Test.** `FrozenCopyScenarioTest`.

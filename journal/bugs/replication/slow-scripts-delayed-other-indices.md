# Slow scripts of one index delayed the updates of another (S14)

**Found by** an independent test of 0.4.0. Behind 48 scripts of 1.3 s, an update of another index took 15 s.

**Cause.** All deferred runs shared one queue.

**Fix.** The indices take turns. A task of the pool chooses its script when it starts.

**Cost.** An update can still wait for a thread, which a run holds for at most 2 s.

**Test.** `SlowScriptQueueTest`.

# A slow mark gave up a healthy copy (R2, R21, R68)

**Found by** the runs on 400 nodes, and shown on real processes by an independent test. Fsyncs of 300 ms took a live replica out of its in-sync set.
One failure of the other node then made the shard red, and with its disk up to 1,290 acknowledged writes were lost.
The simulator hid it, because its availability check first waited until no node was slow.

**Cause.** `InSyncTracker` treated a slow node like a stopping one, and removed its copy at the next request.

**Fix.** A slow copy stays in sync until two other copies are active. It counts as failed if its node does not answer pings, or if an operation or a barrier
has been unconfirmed for 5 s. Its rebuild starts 5 s after the mark, with the priority of a missing copy. A slow node gets no early offline mark.
The simulator no longer waits. See [the decision](../../decisions/slow-copies.md).

**Cost.** The writes and gets of those shards wait for the slow node until its copy is replaced.

**Tests.** `SlowCopyScenarioTest`.

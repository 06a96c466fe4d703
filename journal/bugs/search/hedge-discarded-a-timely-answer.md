# A hedge discarded a timely answer

**Found by** an independent test of the core. A shard without a second copy was reported as timed out, although its node answered
after 700 ms of a timeout of 1 s.

**Cause.** A node's result cannot be split. If a hedge had answered one of its shards, it was dropped, and the slow node was asked again.

**Fix.** If that would be necessary, the late result replaces the faster answers instead, and their other shards are asked again.

**Cost.** Those nodes can get a second request.

**Test.** `SearchTimeoutTest.keepsATimelyAnswerOfWhichAHedgeHasAnsweredAPart`.

# A clock jump on one data node made a delete by query delete unexpired listings (TC9)

**Found by** an independent test of 0.4.0 during this round. With one clock 8 days ahead, a job with 30 matches deleted 138 listings.

**Cause.** Each node took `now` from its own wall clock, since [a fixed time](job-time.md) had deleted renewed listings.

**Fix.** A job's time is its start plus its age by monotonic clocks, and each message carries it. A node uses its own clock only within 5 s of that.
The job's time alone was rejected: it is late by the delays of the messages, so a listing that was renewed a moment ago would be in the future.

**Cost.** A wrong clock can still move `now` by 5 s. [A new owner](new-owner-followed-its-wall-clock.md) needed a second fix. The time reaches other nodes from format version 5 on.

**Test.** `JobScenarioTest.searchesWithTheTimeOfTheJobOnANodeWhoseClockHasJumped`.

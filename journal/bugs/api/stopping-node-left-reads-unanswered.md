# SIGTERM closed the connection of a client that waited for a task

**Found by** the test of clients on 0.4.0 (K109).

**How it showed.** `GET /_tasks/ID?wait_for_completion=true` got no response, and the stop took 10 s longer. So did a slow search.

**Cause.** The stop released only the waiters of the job and snapshot services.

**Fix.** After 8 s, each connection answers its unanswered read with a 503, whichever handler has it. A write keeps its time until the exit.

**Cost.** A read that would have ended in the last 2 s gets a 503.

**Tests.** `GracefulStopTest.answersClientsThatWaitForAJobOrARefresh`.

# A stopping node made clients run a job twice

**Found by** the test of clients on 0.4.0, as a lead.

**How it showed.** Behind HAProxy, `curl --retry` repeated an update by query whose node got SIGTERM, and the script ran twice.

**Cause.** The waiting client got a 408, which HTTP defines as safe to repeat. Snapshots and restores had the same status.

**Fix.** They get a 424 with the type `node_closed_exception`. Libraries repeat a 429 and a 5xx too, the high-level client parses a 409 as the result of a job, and a 202 would pass for a finished one.

**Cost.** A program that expects the 408 must expect 424.

**Tests.** `GracefulStopTest.answersClientsThatWaitForAJobOrARefresh` and `answersClientsThatWaitForASnapshotOrARestore`.

# SIGTERM closed the connection of a client that waited for a snapshot

**Found by** an independent test of the operator's tools. A snapshot or restore with `wait_for_completion` got no response, although it continued.

**Cause.** A stopping node answered only the clients that waited for a job or a refresh.

**Fix.** These clients get the same 408 after 8 s, which refers to `_snapshot/_progress`.

**Cost.** That client gets an error, and has to read the outcome from another node.

**Test.** `GracefulStopTest.answersClientsThatWaitForASnapshotOrARestore`.

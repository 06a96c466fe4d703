# `OPTIONS /_ready` was 200 on a stopping node

**Found by** the test of clients on 0.4.0 (K110).

**How it showed.** HAProxy's `option httpchk /_ready` kept sending clients to it.

**Cause.** The router answers `OPTIONS` of any known path with a 200.

**Fix.** `OPTIONS` reaches the readiness handler, and needs no credential.

**Cost.** None expected; not measured.

**Tests.** `GracefulStopTest.reportsReadinessAndGrantsTheGracePeriodToEachKindOfProbe` and `ReadinessHandlerTest`.

# A probe with a query string got no shutdown grace

**Found by** the test of clients on 0.4.0 (K111).

**How it showed.** With probes of `/_ready?pretty`, the port closed after 0.2 s instead of 7 s. On a secured node, such a probe got a 401.

**Cause.** Both checks compared the whole URI.

**Fix.** A probe is recognized by its route, and the guard admits a query string and a final slash.

**Cost.** None expected; not measured.

**Tests.** `GracefulStopTest.reportsReadinessAndGrantsTheGracePeriodToEachKindOfProbe` and `ReadinessHandlerTest`.

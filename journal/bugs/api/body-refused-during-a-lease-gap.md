# A body that named a newly permitted index got a 503 during a lease gap

**Found by** the records of 0.4.0 (R59), as a limit of [an earlier fix](../control-plane/requests-failed-between-two-leases.md).

**How it showed.** The check passed on the next leased state, but the request still failed.

**Cause.** The refusal had ended the parsing of the body, which was not repeated.

**Fix.** `HttpExchange` parses the body once more after the renewal.

**Cost.** Such a request is parsed twice.

**Tests.** `CredentialTimingTest.checksABodyAgainOnTheStateThatAShortPauseHasDelayed`.

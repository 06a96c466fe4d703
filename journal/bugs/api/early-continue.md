# `100 Continue` overtook an earlier response

**Found by** a code review.

**How it showed.** On a pipelined connection, the interim response to the second request came before the response to the first.

**Cause.** `HttpConnection` wrote it when the headers were decoded.

**Fix.** It is written once no earlier request is active or queued, and not at all if the body has arrived by then.

**Cost.** None.

**Test.** `CredentialTimingTest.sendsContinueAfterTheResponsesToEarlierRequests`.

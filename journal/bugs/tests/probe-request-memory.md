# A client without a credential took all request memory

**Found by** an independent test of security.

**How it showed.** Twelve connections sent unfinished bodies to `GET /_ready`, and every other request got a 429.

**Cause.** The probe needs no credential, but its body was buffered, inflated and charged to the one budget of all requests.

**Fix.** The body of a request without a credential is discarded as it arrives. Two relatives went with it. A connection without a
credential could queue thousands of pipelined requests, and is now closed after eight. One credential could hold the whole budget;
a credential that holds at most an eighth of it can now exceed it by that eighth. A cap below the limit was rejected, because it
would have refused bodies that release 0.2.0 accepts.

**Cost.** On a secured node, bodies can take an eighth more than `http.max_request_memory`, still within `node.max_reserved_memory`.

**Tests.** `CredentialTimingTest.reservesNoMemoryForTheBodyOfAProbe`, `queuesFewPipelinedRequestsWithoutACredential` and
`servesOtherCredentialsWhileOneHoldsAllRequestMemory`.

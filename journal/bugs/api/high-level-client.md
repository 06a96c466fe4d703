# The high-level REST client and Spring Data did not work

**Found by** a review of clients, and an independent test of them.

**How it showed.** Spring Data did not start, and the client's index requests, deletes by query, `regexp` and `more_like_this` queries and points in time were a 400.

**Cause.** The client sends parameters that other clients omit, and an unknown parameter is refused. No test ran it.

**Fix.** Each is accepted with its meaning: `ignore_throttled` wherever indices are selected, `"_source": false` in a delete by query, `flags_value`,
`fail_on_unsupported_field`, and a body that repeats the URL of a point in time. The tests are a Maven project of their own, because the client
brings the OpenSearch server's jar and its version of Lucene.

**Cost.** `fail_on_unsupported_field: false` is a new component of format version 3, so it is a 400 until an upgrade is finalized.

**Tests.** `HighLevelClientTest` and `SpringDataTest` in `client-tests/java`.

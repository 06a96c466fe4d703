# The high-level client could not take or restore a snapshot

**Found by** the test of clients on 0.4.0 (K106).

**How it showed.** `create`, `restore`, `verifyRepository` and `cleanupRepository` got a 400.

**Cause.** The client adds keys and a `timeout` by itself.

**Fix.** Each is accepted with the value that describes what the request does, and refused with another. The exception is `expand_wildcards` without `closed`, the default of the client: the snapshot still has the closed indices, because a backup with too much is the safer error.

**Cost.** None expected; not measured.

**Tests.** `HighLevelClientTest.takesRestoresAndDeletesASnapshot`.

# `timeout` ended a job on a healthy shard

**Found by** the test of operations on 0.4.0 (O7).

**How it showed.** An update by query with a slow script and `timeout=10s` got a 503 after 19 s in green health, with 230 of 560 documents edited.

**Cause.** A batch fails at its deadline and is repeated from its cursor. `Retrier` measured `timeout` from the start of the batch, although the cursor advanced.

**Fix.** The failure of a partly written shard carries the number of its remaining items, and the timeout starts again whenever that falls.

**Cost.** A job whose shard fails in the middle of a batch can wait up to 20 s longer than its `timeout`.

**Tests.** `RetrierTest`.

# Slow update scripts run outside of their shard's batch

**Problem.** A primary resolves one batch at a time, and a script ran inside it. One run can take 2 s, and a batch admitted 32 million steps, so the other writes of the shard waited for seconds.
The run also held a thread of the `write` pool, and the small batches of up to 31 other shards that shared its task.

| option | verdict |
|---|---|
| Lower the limit of a script | It breaks scripts that OpenSearch accepts. |
| Run every script in another pool | Each item of a bulk request would need a batch of its own, because it can depend on the previous one. |
| Run a slow script outside, and repeat it if its document has changed | A busy document would make it repeat until its timeout. |
| Use the `search` pool, which time-slices long tasks | Each script would keep a search thread for a slice of 20 ms. |
| **Stop a run after 250,000 steps or 5 ms, lock its document, and repeat it in a pool of its own** | Chosen. It wastes at most 5 ms, and ordinary scripts keep their path. |

The lock serves only progress. The result is used if the next batch reads the same input, so no safety rule depends on the lock, and a failover needs no change.
A regular expression calls no check while it matches, so its budget is lowered for the first run. A batch also ends after a million steps of all its scripts.
The script keeps the update memory of the batch that read its document, or many queued scripts could fill the heap.

The first version found a lock only in the resolver, which ends its batch there. A thousand waiting writes then took a thousand batches after each run, so a write that starts with a locked document now leaves the queue without one.

**Test.** `SlowScriptTest`.

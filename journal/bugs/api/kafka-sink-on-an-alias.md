# The Kafka guide delivered nothing with Aiven's sink 4.2.0

**Found by** the test of clients on 0.4.0 (K101).

**How it showed.** The task began with `PUT /listings`, got a 403 and ended. The guide also named the class of 3.x, and promised retries that the sink does not make.

**Cause.** For a credential without `admin`, the handler reported an existing index, but not an existing alias.

**Fix.** `IndexNames.checkNotExisting` covers both. The guide names the version, the failures that end a task, and how to restart it.

**The configuration.** The sink is in none of Maven Central, conda-forge and Debian, so it was not run. Its source and documentation show what else ends a task:

- A buffer that stays full for `flush.timeout.ms` (10 s by default), which the guide did not set. It now sets 240 s.
- A version conflict in 4.0, whatever `behavior.on.version.conflict` is.
- Any failed item other than a 429, a conflict or a malformed document. No setting changes that.

A replay of the sink's rules (five batches of 2,000 in flight) ran once on three masters and three data nodes. It met an import surge of 10 s, pauses of 6 s of its coordinator and of another node, and the kill of a data node together with the master.
It got 19 answers of 429 for a whole request, which 4.2.0 repeats, and no failed item other than a conflict in 230 batches. So a failover gives no 503, because a write waits for it.

**What remains.** A shard that takes no writes for 60 s ends the task. Two changes of the server were rejected. A 429 for such an item would promise that it had no effect, which is false for an unknown outcome, and would hide an outage as overload.
A 503 for the whole request, which the sink repeats, would hide the items that were applied, so other clients would repeat their increments.

**Cost.** None expected; not measured.

**Tests.** `SecurityTest.letsAFeedFindItsIndexAndAliasWithTheWriteRole` and `KafkaSinkRequestsTest`.

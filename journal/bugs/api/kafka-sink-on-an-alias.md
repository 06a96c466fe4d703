# The Kafka guide delivered nothing with Aiven's sink 4.2.0

**Found by** the test of clients on 0.4.0 (K101).

**How it showed.** The task began with `PUT /listings`, got a 403 and ended. The guide also named the class of 3.x, and promised retries that the sink does not make.

**Cause.** For a credential without `admin`, the handler reported an existing index, but not an existing alias.

**Fix.** `IndexNames.checkNotExisting` covers both. The guide names the version, the failures that end a task, and how to restart it.

**What remains.** The sink is not on Maven Central, so the configuration was not run with it.

**Cost.** None expected; not measured.

**Tests.** `SecurityTest.letsAFeedFindItsIndexAndAliasWithTheWriteRole`.

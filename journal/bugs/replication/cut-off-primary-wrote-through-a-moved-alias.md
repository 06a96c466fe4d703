# A cut-off primary executed a write through a moved alias (R4)

**Found by** a reading of the records, and then shown on real processes. The write got a 201 in the old index, after the move had been acknowledged.

**Cause.** The primary checked the alias against its own state, which lacked the move. [The first fix](write-executed-in-a-former-index.md) had accepted that.

**Fix.** A write that names an alias waits for the state lease on its primary. A refresh waits for the whole log, because a sole primary rejoins in its term with uncommitted operations.

**Cost.** Such a write waits while its primary has no lease. A refresh waits for the writes in flight. Neither was measured.

**Test.** `AliasChangeScenarioTest.cutOffPrimaryExecutesNoWriteThatArrivesAfterAnAcknowledgedMove` and `refreshWaitsForTheUncommittedWritesOfItsPrimary`.

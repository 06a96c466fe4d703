# A request through an alias got a 404 when its former index was deleted

**Found by** an independent test of the core. A response was delayed while a live reindex swapped the alias and the old index was deleted.
A get of an existing document was a 404. So was a write that had been executed, and copied to the new index.

**Cause.** A coordinator reported the deletion of the index to which it had routed an item, without resolving the item's name again.

**Fix.** If that name is still an alias, a get or an unexecuted write is routed again, and a write that can have been executed has an unknown outcome.
Like a new write, a rerouted one waits until the alias's change is acknowledged. An independent test showed that a search on another node otherwise missed it.
An item keeps its 404 if a later item of the request has addressed its document in the new index. The outcome is also unknown if an index of the same name exists again, as after a restore.

**Not fixed.** A `_refresh`, or a write by query that is still being planned, fails with a 404 and writes nothing.
`JobScenarioTest.writeByQueryFollowsItsAliasIfItsIndexIsDeletedDuringItsPlanning` is expected to fail.

**Cost.** None.

**Tests.** `IndexReplacementTest.reportsAnUnknownOutcomeIfTheAliasOfADeletedIndexHasASuccessor` and the six after it.

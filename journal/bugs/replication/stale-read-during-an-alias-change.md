# A read through an alias missed a write during an alias change

**Found by** an independent test of the core.

**How it showed.** While `POST /_aliases` moved an alias, a write through one node went to the new index and was acknowledged. A get and a search through a node
whose state was 300 ms late then returned the old index's document, in 20 of 20 changes.

**Cause.** `NewIndexGate` held writes only until the creation of their index was acknowledged.

**Fix.** The state records the version that added or changed each alias of an index, and a write through that alias waits for its acknowledgement. A second independent test showed that a write by query must wait too, and that
a removal from one index counts as a change for the others, because a late node still returns that index's documents. Tracking the versions only in each node's memory would make a restarted node wait for the latest state. One version for each index would stall all
of its writes whenever any alias is added.

**Cost.** If a node fails during the change, writes through that alias wait for its state lease; if all masters fail just then, until one returns. The versions need format version 3.

**Test.** `IndexReplacementTest.holdsOnlyTheWritesThroughAChangedAliasUntilItIsAcknowledged`. Its `holdsWritesAndJobsAfterTheirAliasHasLeftAnotherIndex` and
`JobScenarioTest.writeByQueryWaitsUntilNoNodeReadsThroughTheFormerAlias` cover removals and jobs, and each fails if its rule is removed.

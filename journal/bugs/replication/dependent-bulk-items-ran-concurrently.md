# Dependent items of a bulk request ran concurrently

**Found by** scripts on real processes. A write with `wait_for_active_shards=all` gives a deterministic delay, during which an alias moves.

| request | effect in 0.3.0 |
|---|---|
| One ID through an alias, then by the name of the alias's next index. The first item times out. | Sending the first item again undid the second. |
| The same, across two swaps, or a swap and a restore | Both items got a 200, and the first won. |
| Index, delete and index with a new routing, through one alias, across a swap that merges both shards | Every item succeeded, and the listing was gone. |

**Cause.** The coordinator sent all items at once. After a rerouting, `excludeOvertakenItems` guessed from the current aliases which items had meant one
document, and gave the earlier one a 409. That guess had been corrected three times, and aliases can change again after it.

| option | verdict |
|---|---|
| Resolve each name once, and never route again | A client's own retry resolves the name anew, so the first row stays. Every swap would also fail edits. |
| Refuse a request that names one ID in two ways | It breaks a dual write and a change of routing, which are ordinary. |
| Order by ID, from the request alone | Chosen. It needs no state, so no later change can make it wrong. |

**Fix.** `ItemOrder` starts an item only after each earlier item with its ID and another name or routing has its final outcome. After a retryable outcome, the ID's
later items get a 503. A rerouted item is simply one without an outcome, so the same rule also covers a new case that the prototype missed by reading: an item that
failed for lack of a master, followed by a rerouted item of the same name.

The items of an ID form a linked list, so a request that alternates two names 100,000 times costs linear time. Its rounds end 1 s after the request's `timeout`, with
a 429. Without that second, one unavailable shard in the first round would fail the second round of every other ID.

**Cost.** A request that writes an ID to two indices takes two rounds, and an outage of the first index fails that ID's later items. Other requests pay one hash map of their IDs.

**Tests.** `ItemOrderTest`, `AliasChangeScenarioTest.reroutedItemDoesNotOverwriteALaterItemThatNamesTheNewIndex`, and
`IndexReplacementTest.reroutesARefusedItemBeforeALaterItemOfItsId` with the four after it. They replace four tests of the 409, which required concurrent dispatch.

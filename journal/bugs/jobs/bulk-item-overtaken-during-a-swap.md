# A bulk item overwrote a later one after the swap of a live reindex

**Found by** an independent test of rerouted requests. A bulk request wrote one ID through an alias, and then by the destination's name.
It was delayed from before a live reindex until after the swap. Both items succeeded, and the document had the value of the first.

**Cause.** The coordinator sent again every item that the old primary had refused. It checked the order only for the items of a deleted index.

**Fix.** The check covers both kinds, and runs just before the items are sent again. An overtaken item gets a 409 `index_replaced_exception`, because the retry of a 503 would undo the later item.
A later item that was refused without access to its document overtakes nothing. Nor does one with a lower external version: an independent test showed that the first version of this fix kept version 5 and refused 6.
Another showed that it refused an item whose routing selects another shard, so it compares shards instead of indices.

**Cost.** The overtaken item is not applied.

**Open.** A node that times out before it applies the swap does not know the destination. The first version then counted a later item with the same ID in any index.
An independent test showed that an unwritten item got a 409, which clients with external versions take for success, after a write to an unrelated index. That item keeps its 503 again,
so its retry can undo a later item that did name the destination. By reading, so can the retry of an unknown outcome. The node cannot tell the destination from an unrelated index, so no test expects another status.

**Tests.** `DocumentCoordinatorTest.resendsAnItemAfterASwapUnlessALaterItemHasOvertakenIt`, `resendsAnItemWhoseRoutingSelectsAnotherShardThanTheLaterItem` and `keepsAnItemRetryableIfTheSwapIsNotAppliedWithinTheTimeout`.

Release 0.4.0 changed this design; see [dependent-bulk-items-ran-concurrently](../replication/dependent-bulk-items-ran-concurrently.md).

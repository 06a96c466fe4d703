# A reindex kept a deleted document whose routing had changed before the upgrade

## Problem

A random test copied an index on 0.3.0, edited the source, upgraded, and repeated the reindex with `dest.deletes: apply`. In 11 of 12 feeds the copy kept a deleted document, with no conflict.
Over 50 feeds that began after the finalization had none.

A copied delete applies only to its own routing and to the former routings that its record lists. Format version 3 lists none. So after a routing change inside one source shard,
no tombstone named the routing of the copy. Release 0.3.0 compared only the external versions, and deleted it.

## Fix

A record that format version 3 has copied names its source shard, and a shard has one record of an ID. So a delete of that shard with a higher external version now applies under any routing.
Comparing the versions alone would be wrong: the delete of a former routing in another shard can have a higher version than the live document.
The test is `ReindexUpgradeTest.deletesACopyWhoseRoutingHasChangedInsideItsShardBeforeTheFinalization`.

## What remains

Release 0.3.0 deleted the copy in neither of these cases, and the changelog names them:

- The document has no external version. Its copy then cannot be told from a client's write.
- The former routing belongs to another shard of the destination. Each tombstone would have to go to every shard.

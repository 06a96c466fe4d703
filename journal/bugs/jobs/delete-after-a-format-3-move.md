# A reindex kept a deleted document whose routing had changed before the upgrade

## Problem

A random test copied an index on 0.3.0, edited the source, upgraded, and repeated the reindex with `dest.deletes: apply`. In 11 of 12 feeds the copy kept a deleted document, with no conflict.
Over 100 feeds that began after the finalization had none.

A copied delete applies only to its own routing and to the former routings that its record lists. Format version 3 lists none. So after a routing change inside one source shard,
no tombstone named the routing of the copy.

**A wrong guess.** We took this for a regression. A run on 0.3.0 showed that it keeps the document too, so it is what that release's records have lost.

## Fix

A record that format version 3 has copied names its source shard, and a shard has one record of an ID. So a delete of that shard with a higher external version now applies under any routing.
Comparing the versions alone would be wrong: the delete of a former routing in another shard can have a higher version than the live document.
The test is `ReindexUpgradeTest.deletesACopyWhoseRoutingHasChangedInsideItsShardBeforeTheFinalization`.

## What remains

The records of 0.3.0 lack what these cases need, so the changelog has an upgrade step for them:

- The document has no external version. Its copy then cannot be told from a client's write.
- The former routing belongs to another shard of the destination. Each tombstone would have to go to every shard.
- A live reindex or a restore has replaced the source since the copy, so the recorded shard is gone. With the fix, these were the only 4 failures among 30 versioned feeds with one destination shard.

These cases are still open. `ReindexUpgradeTest.deletesACopyThatHasMovedToAnotherShardBeforeTheFinalization` is expected to fail, and the README has a row.
An idea that was not tried: send a tombstone without a history to every shard of the destination, and report a live document with a lower external version as a conflict.

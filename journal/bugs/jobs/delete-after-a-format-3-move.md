# A reindex kept a deleted document whose routing had changed before the upgrade

## Problem

A random test copied an index on 0.3.0, edited the source, upgraded, and repeated the reindex with `dest.deletes: apply`. In 11 of 12 feeds the copy kept a deleted document, with no conflict.
Over 100 feeds that began after the finalization had none.

A copied delete applies only to its own routing and to the former routings that its record lists. Format version 3 lists none. So after a routing change inside one source shard,
no tombstone named the routing of the copy.

**A wrong guess.** We took this for a regression. A run on 0.3.0 showed that it keeps the document too, so it is what that release's records have lost.

## First fix

A record that format version 3 has copied names its source shard, so a newer delete of that shard applied under any routing. Three cases remained silent:

- The document has no external version. Its copy then cannot be told from a client's write.
- The former routing belongs to another shard of the destination, which the tombstone does not reach.
- A live reindex or a restore has replaced the source since the copy, so the recorded shard is gone. These were the only 4 failures among 30 versioned feeds with one destination shard.

Reading the code showed two more. A moved document that is still live left its former copy in another shard. And a live reindex of the copy carried all of these cases into an index of format version 4.

## Options

| option | verdict |
|---|---|
| Refuse `apply` for a destination of an earlier release | It is safe, but every user with a repeated reindex would have to rebuild the copy, even without a routing. |
| Send each tombstone without a history to every shard | It misses the live document, and a tombstone of format version 4 can have a history that lacks the earlier routing. A destination shard also cannot know whether another source shard has the document. |
| Delete by the higher external version alone | It would delete a client's write, or the document of a second source with the same ID. |
| **Read each ID from all shards of the destination, and each unexplained document from all shards of the source** | Chosen, in `OrphanFinder`. It replaces the first fix. |

The destination deletes such an orphan only if its origin names the source index, because a client's write removes the origin. It reports every other one that is not provably newer.

**Cost.** One more request to each shard of the destination for each batch, only if the destination can hold such records. It was not measured.
A client's own write in such a destination can be a conflict, and an ID with records in several source shards can count once for each.

**Tests.** `ReindexUpgradeTest`; 7 of its cases fail without the fix.
40 random feeds were copied by the real 0.3.0, edited before and after the upgrade, and copied again with `apply`. The 17 versioned feeds without a live reindex were exact.
No feed lost a document, and each had at least as many conflicts as leftover documents.

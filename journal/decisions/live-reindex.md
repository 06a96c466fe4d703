# Moving an alias under edits

## Problem

Changing a mapping meant blocking writes for the whole copy, or losing the edits made meanwhile. Even with the block, the copy had
no tombstones and no external versions, so a late event of the feed brought a sold listing back.

## Tombstones in a plain reindex

| option | verdict |
|---|---|
| A copied tombstone never deletes | Safe for archives, but a second pass would leave the listings that the feed deleted since the first. |
| It deletes whatever is older | Rejected: a reindex of sold listings into an archive would later delete them there, and a listing that moved between two sources would vanish. |
| It deletes only in a copy of one whole index, and only a document of the same feed and routing | Chosen. `version_type: internal` restores OpenSearch's behavior. |

## The swap

A bounded model gave the rules: hold writes, swap only if that same hold is still set, send a write to the destination only when a
source primary that knows of the swap lacks its request ID, and open the destination only when no read can go to the source.

For the last rule there were two options.

| option | verdict |
|---|---|
| Every in-sync source copy redirects the reads of a node that has not seen the swap | It never waits for a failed node, but every get and search would carry and check one more state, for an event that is rare. |
| Wait until the swap's state version is acknowledged | Chosen. Reads need no change. If a node has just failed, that takes its lease, so the job waits for an acknowledgement *before* it holds writes. Only a node that fails within the swap itself prolongs the hold. |

The destination exists before the job, so its terms cannot start high. The master raises them by 10,000 when the job begins.

Source tombstones are retained through the index's metadata instead of a lease, so that a new primary has them too. A replica can
apply that metadata late, so each read also reports the last dropped tombstone, and the job aborts if it needed one.

## Found while building it

- A listing whose routing changes within one source shard has one record there, but can have two destination shards. Each later
  operation with a routing therefore also evicts the ID from the other shards. As a last check, the counts must be equal before the swap.
- A write by query on the source would fail at the swap, although its client uses the alias. The swap now waits for it.
- A difference of the counts can also mean that the hold was lifted and the owner does not know yet, so it asks the master first.

## What the tests can see

`JobScenarioTest` has one schedule for each rule. With five rules removed together, its six schedules for them failed, and of 400
random seeds one found the stale get. The history checker needed two changes: a write keeps only its version across a swap, and an
old compare-and-set token may get a 409.

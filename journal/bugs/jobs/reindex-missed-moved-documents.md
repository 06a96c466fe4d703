# A reindex missed the documents that changed between its passes

**How it showed.** 40 listings changed their routing during a reindex. The copy had 20, and the job reported no failure. An ID that was deleted before the job and created again during it was in neither pass.

**Cause.** The first pass lists each shard's documents once, and the second read only tombstones.

| option | verdict |
|---|---|
| A pinned view of the source | It does not survive a failover. |
| The second pass copies every document above the start's `_seq_no`. | A prototype passed both scripts. But it misses a move into a shard that has completed the pass, leaves the former routing's copy in another shard, and never ends if clients write faster than the throttle. |
| Repeat the pass until one finds no change. | It never ends under steady deletes. Following only the changed IDs does, but their set is lost with the job's owner. |
| For each tombstone or recreated document since the start, read the ID from all shards. | Chosen. It needs no state but the cursor, and edits and new documents cost only a read of their headers. |

A record stores the `_seq_no` at which it replaced a tombstone or a routing. The shards answer at different times, so an ID without a live document is read until two rounds find the same tombstones.
A copied record names its job, so the job counts it once, and removes only its own copy of a former routing.

**Found while building it.**

- The first version wrote only the stream's own tombstone with the located document. Under continuous moves, 6 of 40 simulated runs ended with 3 to 11 duplicates of 12 documents, because the stream of the other
  tombstone had ended. With the tombstones of all shards, 300 runs had none.
- A repeated batch can find the document under another routing, whose shard's cursor has already passed that position. So the cursor does not skip a located document.

**Limits.** One document cannot be ranked by `sort`, nor matched by a query that depends on other documents, and a dropped tombstone starts no lookup. The job then ends with a 409.

**Cost.** Each batch with a delete since the start sends one request to every shard of the source index.

**Tests.** `ReindexUnderEditsTest`, `ReindexScenarioTest.omitsNoDocumentThatKeepsMoving` and `ReindexVersionTest.refusesALateEventOfAnIdThatIsCreatedAgainDuringTheCopy`.

# The versions of a migration

**Problem.** A copy races with edits, so both need versions. The guide took OpenSearch's `_version`, which can fall, and which then stayed in the index as a floor for every later feed
([the bug](../bugs/api/migration-lost-moved-listings.md)).

| option | result |
|---|---|
| Compare external versions for each routing in the server | Rejected on paper. A feed's late event under a former routing would replace the moved listing, and a `_version` that falls within one routing would still be refused. |
| Only prescribe the shard count | It fixes the moves, but neither the repair nor the feed. |
| Repair by raising the version in OpenSearch | Rejected on paper. OpenSearch takes no external version together with `if_seq_no`, so the repair could undo an edit. |
| `_seq_no` + 1 for edits | Chosen. It never falls within a shard. It is not comparable between shards, so the first command copies the shard count. |
| The copy at version 0 | Chosen. The edits start before the copy, so each edit may replace it, and any feed with versions from 1 is accepted. A later feed repeats the same steps into a new index. |
| The copy without versions | Rejected on paper. It would bring back a listing that an edit has deleted. |
| Repair by compare-and-set in the destination | Chosen. It ignores external versions. The script reads the destination before the source, and compares again after each write, because a creation has no condition on a tombstone. |

**Wrong guess.** elasticdump drops a version that is the number 0, so the transform sets the string `"0"`.

**What remains.** A Kafka record at offset 0 loses against the copy if it arrives later, until the repair. Someone who changes the shard count of a routed index against the guide can still get a 409 for a moved listing, which the repair reports and corrects.

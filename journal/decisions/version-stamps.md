# Merging the records of a reindex by stamps

## Problem

A copy inferred the order of two records from `_version` and from the source shard of an earlier copy. Both change with the index. After a live reindex of the source, a second slice
copied 21 of 40 rerouted listings, and a delete without a version was not copied. A destination also kept one tombstone for an ID, where its source had one in each shard.
Five earlier fixes had each added a special case, and all of them ran in every client's write.

## Rule

A stamp is the external version, the clients' edits since, and the repeated events that changed the document's state. A record keeps one stamp for each routing that its ID has had
in the shard, and a copy raises each separately. A first model merged three states of every feed of up to 4 steps in 349,055 orders:

| rule | wrong orders |
|---|---|
| The highest stamp of the ID wins. | 126,572 |
| One entry, with a comparison of routings | 18,340 |
| An entry for each routing, but none after a change inside a shard | 4,288 |
| An entry for each routing | 0 |

`ReindexMergeModelTest` extends that model, and runs the production classes. It has no violation in about 2.5 million cases, and finds 72 in 9,009 once the histories are removed.
The extensions needed these decisions:

| extension | problem | decision |
|---|---|---|
| equal external versions | `external_gte` can delete and create a document at one version, so two components tie. Counting every repeated event would let a replay in the destination refuse the source's next edit. | A third component counts only the repeats that create, delete or reroute. Across routings, equal versions stay unordered, and the later document wins; that is right because a job copies documents before deletes. |
| writes to the destination | A client's delete knows nothing of routings, but a copied delete must not refuse another routing. | A copied record keeps the stamp of the last client's write, which refuses lower external versions of every routing. |
| `dest.routing` | All routings collapse into one, so a former routing's delete would refuse the live document. | The deletes are stored under the source's routings, on a placeholder with a marker. Such a job deletes nothing. |
| expiry | With `index.gc_deletes` 0, a write after a delete saw no tombstone, and so recorded no former routing. | Former routings come from the stored record, even an expired one, while a live reindex reads the index. |

The proposed design compared a client's event with the highest stamp of all routings. That refuses version 3 of a live document after the delete of its former routing with version 5, which the
source accepts. So only a tombstone refuses by all routings; a live document refuses by its own stamp and by that of the event's routing.

The default `version_type` still overwrites a client's edit at an equal external version, as documented and as in OpenSearch. Against a copied record it compares whole stamps, so a backup restores no copied delete.

## What it replaces

A live reindex sent each routed edit to every shard of its destination, to evict a former routing's copy. It now sends one delete to that routing's shard.
`VersionPolicy` has the clients' rules, and `ReindexConflictPolicy` runs only for the items of a reindex.

Format version 3 cannot store stamps. Running the new rule on its records would have undone the earlier fixes in a cluster that is not yet finalized, and refusing every reindex there would have
failed running jobs. So a job that is planned in that format keeps the old rules, in `Format3CopyPolicy`, `Format3CopyRules` and `Format3CopyItems`, and `ReroutedReindexTest` runs in both formats.

**A wrong guess.** We took the origins of old records for unnecessary. But all edits of an old record count as one, so two of them tie, and `ReindexUpgradeTest` lost an edit that 0.3.0 had made in the source.
An old origin therefore still breaks that tie.

**Cost,** computed from the encoding: an event of a feed adds no byte to its record, and one to the WAL. A second edit without a version adds 6 bytes, and a copied record 15. A former routing adds its length and about 10.

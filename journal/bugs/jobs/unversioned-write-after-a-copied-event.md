# A repeated reindex missed a delete or an edit without a version

**Found by** a code review, and then by random feeds on a real node: in two of three runs, one or two of 600 listings stayed live in the copy after their deletion.

**Cause.** Between equal external versions, the higher `_version` won. The destination's `_version` can be ahead of the source's, for example if it has
counted the edits of a former routing, which the source has in another shard.

**Fix.** If the destination's live document is the event itself, a copied write that followed that event wins, whatever its `_version`. The rule restores no deleted document.

**After a copied edit.** That rule left one of 9,000 listings live, because a copied edit looked like an edit by a client of the destination. A copy now stores its
origin in its version marker: the source shard, and the `_version` there. A later write from that shard wins. Any write of a client and a delete by query remove the origin.
An independent test showed that reindexes in both directions then raised `_version` in every pass, once both indices had had an update by query. So the origin
decides only for a write that changes the content (`updatesByQueryOfBothIndicesRaiseNoVersionInAReindex`).

**Open.** A live reindex or a restore of the source gives it new shards, so the destination's `_version` decides again until the document is copied once more.
Comparing the origin with any index was rejected: a backup of the destination has the higher `_version`, and would undo a copied delete.

**Cost.** The origin takes about 12 to 30 bytes in each copied record that has an external version. It needs format version 3, so earlier copies have none.

**Test.** `ReroutedReindexTest.copiesAnUnversionedWriteThatFollowsTheCopiedEvent` and `copiesTheUnversionedWritesThatFollowACopiedEdit`.
`copiesAnUnversionedDeleteAfterItsSourceWasReplaced` is expected to fail.

**Since release 0.4.0,** the open part is [fixed](../../decisions/version-stamps.md).

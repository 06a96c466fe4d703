# A repeated reindex missed a delete or an edit without a version

**Found by** a code review, and then by random feeds on a real node: in two of three runs, one or two of 600 listings stayed live in the copy after their deletion.

**Cause.** Between equal external versions, the higher `_version` won. The destination's `_version` can be ahead of the source's, for example if it has
counted the edits of a former routing, which the source has in another shard.

**Fix.** If the destination's live document is the event itself, a copied write that followed that event wins, whatever its `_version`. The rule restores no deleted document.

**Open.** If writes without a version have followed the event in both indices, `_version` still decides, because the destination's can be its clients' own.
A fix needs the source's `_version` in each copied record. After this fix, one of 9,000 listings stayed live in three runs.

**Cost.** None.

**Test.** `ReroutedReindexTest.copiesAnUnversionedWriteThatFollowsTheCopiedEvent`. `copiesAnUnversionedDeleteThatFollowsACopiedEdit` is expected to fail.

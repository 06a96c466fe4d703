# A snapshot of 0.4.0 restored a half-filled destination that had its own alias

**Found by** an independent test of [the earlier fix](snapshot-of-a-half-filled-destination.md). The job swapped during the snapshot, and the restored alias `listings_next` served 20 of 300 documents.

**Cause.** `IncompleteDestinations` assumed that a destination has no alias before its swap.

**Fix.** An index with an alias is incomplete if a shard has exactly the first term of a swap that followed the snapshot's start.
The tolerance for failovers does not apply to it: terms are wall-clock milliseconds, so it would omit the complete destination of a job that began within 100 ms.

**Cost.** The restore of more indices reads the metadata of the whole snapshot once (not measured). A complete destination whose job began in the same millisecond as such a swap's needs its name and `partial`.

**Second fix.** An aliased index whose terms are up to 100 above that first term is a destination after failovers, or the complete destination of a job that began up to 100 ms later. The snapshot has nothing that tells them apart, and omitting a complete index would lose data.
So the restore fails, and names both remedies: set `partial`, or exclude the index. That now holds for [every match of terms](restore-omitted-a-complete-index.md).

**Test.** `IncompleteDestinationsTest.recognizesADestinationWhoseSwapFollowsTheStart`.

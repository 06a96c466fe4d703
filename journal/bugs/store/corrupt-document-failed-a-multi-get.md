# One corrupt document failed the other items of a multi-get

**Found by** an independent test of lost documents: an `_mget` of 50 IDs had 50 failed items, although only one document was corrupt.

**Cause.** A primary returns one outcome for all IDs of its shard.

**Fix.** After that failure, the coordinator halves its attempts until the corrupt item is alone. No message changes, so it also works during a rolling upgrade.

**Cost.** Additional round trips for each corrupt document in a request.

**Test.** `CorruptStoreTest.lastCopyWithACorruptRecordGetsAReplica`.

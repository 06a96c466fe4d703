# A corrupt tombstone could not be cleared

**Found by** an independent test of the store.

**How it showed.** After one tombstone on a last copy was corrupted, its ID could never be written again. Its segment and all older ones were never merged, and each reindex or force merge failed. Without a replica, so did each snapshot.

**Cause.** A tombstone's ID, versions and time are only in its header, so no write could be checked against it and no merge could copy or expire it.

**Fix.** The next intact record bounds the tombstone's time. Once that bound has expired, a write ignores the tombstone, as it would an intact one. A merge then drops it, unless an older segment has a record with the hash of its ID.
Until then a merge carries its bytes and its hash, and therefore keeps the hash seed of its segment. Merges also continue before a segment that cannot be merged.

Accepting a write or a delete before the expiry was rejected, because a late event could then restore a deleted document.

**Cost.** Until `index.gc_deletes` has passed, requests that need the tombstone still fail, and two segments with lost tombstones are not merged with each other.
A corrupt record of job cursors looks like a tombstone and expires like one, so a job that has not written to the shard for that long has no cursor there.

**Tests.** `LostTombstoneTest` and `CorruptStoreTest.lostTombstoneRefusesWritesOfItsIdUntilItHasExpired`.

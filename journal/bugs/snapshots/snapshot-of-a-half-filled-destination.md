# A restore installed the half-filled destination of a live reindex (TO3)

**Found by** an independent test of 0.4.0 during this round. The restore succeeded, and the alias had 200 of 1,000 listings.

**Cause.** A snapshot stored the destination like any index. Restored onto the closed index of that name, it inherited the alias.

**Fix.** A snapshot leaves such an index out, and one that names it is a 400.

Snapshots of 0.4.0 hold such indices, so a restore omits or refuses them too (`IncompleteDestinations`). The stored metadata names the job's phase at the end of the snapshot.
If the job ended before that, the source names its swap, and the destination is the index without an alias whose shards have the job's first primary term.

**Cost.** The restore of an index without aliases that a restore or a swap has created reads the metadata of all indices of the snapshot once. Not measured.
If the job ended during a snapshot of 0.4.0 that lacks the source, or before any document was copied, nothing tells the destination from an index that clients were loading.

**Test.** `BackupComponentTest.takesNoSnapshotOfTheIncompleteDestinationOfALiveReindex`, `LiveReindexFixtureTest.SnapshotDuringReindex` and `IncompleteDestinationsTest`.

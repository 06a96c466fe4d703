# A restore installed the half-filled destination of a live reindex (TO3)

**Found by** an independent test of 0.4.0 during this round. The restore succeeded, and the alias had 200 of 1,000 listings.

**Cause.** A snapshot stored the destination like any index. Restored onto the closed index of that name, it inherited the alias.

**Fix.** A snapshot leaves such an index out, and one that names it is a 400.

**Cost.** Snapshots that earlier releases have taken still hold such indices.

**Test.** `BackupComponentTest.takesNoSnapshotOfTheIncompleteDestinationOfALiveReindex`.

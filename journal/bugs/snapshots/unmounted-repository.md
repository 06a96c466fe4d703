# A short unmount failed a snapshot, which stayed `IN_PROGRESS`

**Found by** an independent test of snapshots, which unmounted the repository for 30 s.

**Cause.** A bare mount point reads as an empty repository. The upload spent its five attempts in 15 s, the commit concluded that the snapshot was deleted,
and the cleanup found nothing to mark as failed.

**Fix.** Once a snapshot is registered, a missing root is an outage for its uploads, its commit and its deletion. An upload reads the snapshot's marker before each step,
so that it stops writing to the local disk. The master repeats a cleanup that has found no root every 30 s, and keeps its pending deletions until then.

**Cost.** One read of an empty blob for each step of an upload, and one read every 30 s of a repository that has never had a snapshot. A node whose location
is permanently empty fails its shards after ten minutes instead of 15 s.

A code review found that a snapshot which starts without the mount created a new repository on the local disk, and reported `SUCCESS`. From format version 3 on, the state
records which repositories have had a snapshot (`RepositoryIdentityTest.startsNoRepositoryInABareMountPointUntilItIsRegisteredAgain`). The [first snapshot](first-snapshot-without-a-mount.md) needed another fix.
An independent test of that fix found that listings, `_verify`, restores and deletions still saw an empty repository. They now fail too (`reportsABareMountPointInsteadOfAnEmptyRepository`).

**Test.** The four tests of a remount in `RepositoryFaultScenarioTest`.

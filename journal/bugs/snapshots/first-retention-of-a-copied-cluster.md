# A copied cluster expired the original's snapshots at its first retention

**Found by** a code review of the [first fix](retention-of-a-cloned-cluster.md), which detected a copy only by a later snapshot of the original.
The copy could also fail a snapshot that the original was still taking.

**Cause.** A copy cannot be distinguished from a move, and both kept the snapshots. But only one of the two errors loses data.

**Fix.** Both now count as a copy. The state holds a fingerprint of each master: a hash of its address, and of the path and inode of its Raft directory. A master whose
fingerprint differs touches no repository until the cluster has drawn a new `SnapshotOwner` ID. The earlier snapshots are then those of another cluster.
The device number and the host name are omitted, because a restart of a machine or a container can change them.

**Limits.** A block-level clone at the same addresses and paths has the same inputs as a restart, so only the first fix applies to it
(`expiresNoEarlierSnapshotAfterAStartFromClonedDisks` is expected to fail). The fingerprints need format version 3.

**Cost.** After a master is moved or its directory is restored, the earlier snapshots stay until an operator deletes them. A snapshot that ran during the move of the
elected master ends without a commit, and stays `IN_PROGRESS` for a week.

**Tests.** `SnapshotScenarioTest.expiresNoEarlierSnapshotAfterAStartFromCopiedDirectories` and `neitherCommitsNorFailsASnapshotThatRanDuringTheCopy`, and
`DataDirectoryTest.directoryIdSurvivesWritesButNotACopyToTheSamePath`.

Release 0.4.0 replaces this mechanism by [an owner token](../../decisions/retention-ownership.md).

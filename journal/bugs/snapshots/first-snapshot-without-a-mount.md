# The first snapshot went to a bare mount point

**Found by** a code review of the [fix for unmounted repositories](unmounted-repository.md). After a registration or an upgrade, a snapshot without the mount
started a repository on the local disk, and a one-node cluster reported `SUCCESS`.

**Cause.** The state recorded a root only when the cluster took a snapshot, and every registration cleared that record.

| case | fix |
|---|---|
| A new directory | The registration writes a marker, which the first snapshot requires and deletes. |
| A repository with snapshots of another cluster or release | The master reads each repository without a recorded root, and records the root that it finds. |
| A script that registers before each snapshot | A registration of the same location fails if the recorded root is missing, unless it has `verify=false`. |
| A registration by 0.2.0, before a root is recorded | The directory must exist. The only repository of a cluster that has finished a snapshot or a restore must have a root. |

An empty root instead of the marker was rejected: one registration before the mount would leave it on the local disk, and hide every later unmount.

**Limits.** A first registration without the mount is the same as that of a local directory. If 0.2.0 registered the mount point itself, its state does not say which
of several repositories has had a snapshot, so the master must read the mounted repository once after the finalization
([open](mount-point-of-an-earlier-release.md)).

**Cost.** An emptied directory needs a registration with `verify=false`. An unused repository of 0.2.0 must be registered again if it was never verified, or replaced
the cluster's only other one. The master reads a repository without a root once more every 30 s. Format version 3 has one more request and one more state change.

**Tests.** `UpgradedRepositoryTest`, `RepositoryIdentityTest.refusesTheFirstSnapshotUntilTheRemount` and `startsNoRepositoryInABareMountPointUntilItIsRegisteredAgain`, and
`RepositoryFaultScenarioTest.reportsTheUnmountOfARepositoryThatHadSnapshotsBeforeItsRegistration`.

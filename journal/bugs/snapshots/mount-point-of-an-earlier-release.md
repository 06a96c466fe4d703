# A mount point that 0.2.0 registered can pass for a new repository

This bug was open in 0.3.0, and is [fixed](repository-without-a-root.md).

**Found by** a code review of the [fix for the first snapshot](first-snapshot-without-a-mount.md). If a `location` is the mount point itself, and loses its mount before the
finalized cluster has read a root in it, a snapshot goes to the local disk.

**Cause.** Release 0.2.0 left nothing in an unused repository, and its ended runs name no repository.

**Partial fix.** Its last 4,096 deletions do name one. So a repository from which a snapshot was deleted, as by a policy's retention, must now have a root, also if it is one of several.

**Why the rest stays open.** For the other repositories, an unmounted one and an unused one have the same inputs: an empty directory and the same cluster state.
`acceptsAnUnusedRepositoryBesideAUsedOne` and the test that is expected to fail require opposite answers for them.

| attempt | why it fails |
|---|---|
| Refuse every empty directory of 0.2.0. | The first snapshot into a correctly registered repository fails after the upgrade, so a policy takes no backup until an operator notices. |
| Use the policies. | `lastStartMillis` is also set when a policy is defined. |
| Look for the ended runs in the other repositories. | A run that none lists can be a restore, or a snapshot of an unregistered repository. |
| Write a marker at the finalization. | If the mount is absent then, the marker goes to the local disk, and the mounted, unused repository is refused afterwards. |

**Cost.** If 0.2.0 deleted a snapshot under a name and then gave that name a directory that is still unused, it must be registered again with `verify=false`.
Its state equals that of an unmounted repository. An independent test of upgrades found that the documented step lacked that option.

**Tests.** `UpgradedRepositoryTest`, in which `refusesAnEmptyMountPointOfOneOfSeveralRepositories` is expected to fail.

# A repeated registration accepted a bare mount point

**Found by** an independent test of the [fix for the first snapshot](first-snapshot-without-a-mount.md). After an unmount, a registration succeeded if the repository had no
snapshot yet, or if `location` had a trailing slash or was absolute. The next snapshot was `SUCCESS` on the local disk, and was missing after the remount.

**Cause.** The registration checked only for a recorded root, not for a recorded marker, and compared `location` as a string.

**Fix.** It compares normalized paths with those of all registered repositories, and requires a root or a marker if the state records either for one of them.
A repository that 0.2.0 registered gets the same check as in every other request.

A [later fix](repository-registered-through-a-link.md) also resolves the symbolic links of the registered locations.

**Cost.** A registered directory that was emptied on purpose needs `verify=false` also before its first snapshot, and under another name.
So does a repository of 0.2.0 whose directory was never created.

**Test.** `RepositoryIdentityTest.refusesEveryRegistrationOfAnUnmountedLocation`.

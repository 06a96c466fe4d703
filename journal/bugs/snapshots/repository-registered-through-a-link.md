# A symbolic link hid an unmounted repository from a registration

**Found by** a code review of the [fix for repeated registrations](repeated-registration-without-a-mount.md). A repository that was registered through a link could be
registered by its target, or through another link, while it was unmounted. The next snapshot went to the local disk.

**Cause.** The links of the registered locations were not resolved, because one hung mount would have blocked every registration.

**Fix.** If the new location has no root, the node resolves each registered location in the threads of that repository, and waits for at most 5 s.
It also follows a dangling link, which an unmount leaves if the target is below the mount point.

Storing the resolved path in the cluster state was rejected: the registrations of 0.2.0 have none, and a link can be changed.

**Cost.** While another repository is on a hung mount, the registration of a directory without snapshots takes 5 s longer.
A location that is not resolved in that time is compared only by its `location` setting.

**Tests.** `RepositoryIdentityTest.refusesTheUnmountedTargetOfARegisteredSymbolicLink` and `registersANewDirectoryBesideALocationWithACyclicLink`, and
`RepositoryFaultScenarioTest.registersANewDirectoryWhileAllThreadsOfAnotherAreStalled`.

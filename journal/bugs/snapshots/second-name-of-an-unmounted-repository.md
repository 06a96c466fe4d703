# A second name disabled the mount check of a repository of 0.2.0

**Found by** an independent test of upgrades. Before the finalization, an unmounted repository could be registered under another name. The next snapshot under
the first name was then `SUCCESS` on the local disk.

**Cause.** The rules for a repository of 0.2.0 applied only to a registration under its own name. The other registration wrote a marker, which the first name accepted too.

**Fix.** A registration applies those rules for every name that its directory has.

**Cost.** A directory that 0.2.0 registered without ever creating it needs `verify=false` under another name too.

**Tests.** `UpgradedRepositoryTest.refusesAMissingDirectoryUnderAnotherName` and `refusesTheEmptyMountPointOfAUsedRepositoryUnderAnotherName`.

# A repository that was copied over itself gave an unclear error

**Found by** an independent test of snapshots. After `cp -a copy/. original/`, every request was a 500 that named no remedy.

**Cause.** The merged `root` directory names two intact lists of snapshots.

**Fix.** The input is ambiguous: a copy that is put back means the older list, and a refreshed copy the newer one. A wrong guess would let a sweep delete the
intended snapshots. The error now names the cause, the files and the remedy, and the manual says how to copy.

**Test.** `RepositoryIdentityTest.namesTheCauseIfACopyIsMergedWithAnotherStateOfItsRoot`.

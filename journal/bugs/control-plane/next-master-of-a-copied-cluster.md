# The next master of a copied cluster committed the original's snapshot

**Found by** a code review of the [detection of copies](../snapshots/first-retention-of-a-copied-cluster.md), and reproduced in simulation. The copy committed a snapshot that the original
was still taking, with its own data.

**Cause.** Only the changed fingerprint of the elected master ended the running snapshots. If that master failed before it had recorded its own, a follower
that had already done so was elected, and continued them.

**Fix.** A follower records a changed fingerprint only while no snapshot runs, or once it is elected. Ending the snapshots for every changed fingerprint was rejected,
because the move of a follower would then fail a backup.

**Cost.** If a follower is moved during a snapshot and is elected before its end, that snapshot ends without a commit, as after the move of the elected master.

**Tests.** `SnapshotScenarioTest.nextMasterOfACopyCommitsNoSnapshotThatRanDuringTheCopy` and `movedFollowersFailNoSnapshotAndChangeTheOwnerAfterIt`.

Release 0.4.0 replaces this mechanism by [an owner token](../../decisions/retention-ownership.md).

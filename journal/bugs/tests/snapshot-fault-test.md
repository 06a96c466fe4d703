# No process test took snapshots under heavy writes of large values

**Found by** a code review. The fault that cut values off a live file during an export had passed every test, and an export still opens a commit's files a second time.

**Fix.** `SnapshotFaultTest.keepsTheIndexAndItsSnapshotsWholeUnderRandomFaultsAndLargeWrites` takes four snapshots while three clients overwrite values of 60 KB. During each, it kills, pauses
or isolates a primary, or kills it with the master. After a restart of the data nodes, it compares every document of the live index and of each restored snapshot with the acknowledged
writes. It passed with four seeds, and found no fault. It does not cover 12,000 shards or Amazon's S3.

**Cost.** About a minute of the full test run.

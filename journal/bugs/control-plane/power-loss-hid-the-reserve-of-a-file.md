# A power loss hid the reserve of the Raft log

**Found by** an independent tester of [the compaction on full disks](metadata-requests-ended-masters-on-full-disks.md), which makes rewrites frequent there. After a power loss, a master on a full disk exited at every start.

**Cause.** An exchange of two files ends with a rename of `NAME.old` to `NAME.tmp`. After a crash before that rename was durable, the next rewrite created a new temporary file, which had no space.

**Fix.** Each write first takes `NAME.old` back, and so does each reservation, which a second tester found missing for `wal/end`. It does so only if that file is not the current one, because a crash one step earlier leaves it as a link to the current file.
The first fix compared the bytes, which [missed equal files](equal-files-hid-the-reserve.md).

**Cost.** A rewrite lists its directory once more. That was not measured.

**Test.** `RecordFileTest.powerLossAtAnyStepKeepsTheReserveOfAFullDisk` fails without the fix. The tester's script passes, with another fix that syncs the directory after a rewrite.

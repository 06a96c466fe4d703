# A witness on a full disk stored no mark after an interrupted exchange of equal files

**Found by** an independent tester of [the reclaimed reserve](power-loss-hid-the-reserve-of-a-file.md). A data node was killed at the rename of `marks.old` to `marks.tmp`, and restarted on a full disk. Metadata changes then answered `"acknowledged": false`.

**Cause.** `Disk.reclaimReplacedFile` took equal bytes for a link to the current file. A witness rewrites the same marks at each start, so it left the reserve in `marks.old`, and created an empty temporary file.

**Fix.** `Disk.isSameFile` compares the identity of the two files, and replaces the comparison of their bytes.

**Cost.** None. After such a crash, two `stat` calls replace the reads of both files.

**Tests.** `RecordFileTest.interruptedExchangeOfEqualValuesKeepsTheReserveOfAFullDisk` and `powerLossAtAnyStepOfEqualWritesKeepsTheReserveOfAFullDisk` fail without the fix. `doesNotReuseALinkToTheCurrentFile` and `FileDiskTest` cover the link. The tester's script fails before the fix, and passes after it.

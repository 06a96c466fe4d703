# A test of a repair raced with the deletion of the replaced file

**Found by** CI, in one of two runs.

**Cause.** `UnreadableRecordTest.rewriteOfAnUnreadableFileMakesACommitDue` expected no fault right after the commit. A failed read is forgotten once its file is gone, and a background thread deletes that file.

**Fix.** The test waits for the deletion. Its assertions are unchanged.

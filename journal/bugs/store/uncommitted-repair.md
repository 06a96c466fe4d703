# An unreadable redundant sector reported lost documents that did not exist (UD9)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** An idle shard with an unflushed write stayed yellow with `lost_documents` after its segment had been rewritten.
- **Cause:** A repair committed only a store without later operations, so the last commit kept the unreadable file.
- **Fix:** Otherwise the repair makes a commit due, which the next tick starts.
- **Cost:** One commit for each repair.
- **Test:** `UnreadableRecordTest.rewriteOfAnUnreadableFileMakesACommitDue`.

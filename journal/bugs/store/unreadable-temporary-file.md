# An unreadable sector of an unused temporary file stopped every start (UD3)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** A node exited at each start if the sector of `node.tmp`, `wal/end.tmp` or `cluster/membership.tmp` was unreadable.
- **Cause:** A reserved file was overwritten in place with less than a block, for which the kernel reads the block.
- **Fix:** `DiskFile.overwriteBlocks` repeats a failed write with whole blocks. The record files use it, and so does the last block of a temporary frame file.
- **Cost:** A failed write is tried twice.
- **Test:** `RecordFileTest.overwritesAnUnreadableTemporaryFile`.

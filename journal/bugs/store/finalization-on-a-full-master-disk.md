# The finalization stopped a master whose disk was full (UD10)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** The master stopped at its next metadata change with "No space left on device", and so did each restart.
- **Cause:** The first write in format version 5 mirrored the Raft log into a temporary file that was reserved for one copy. The fix for bad sectors introduced this.
- **Fix:** A rewrite changes the layout only after both files have the space of the mirrored one. Until then each write is a rewrite in the old layout, and tries again.
- **Cost:** While the disk is full, each Raft write rewrites the log, which has no mirror. The time was not measured.
- **Test:** `RaftDiskTest.logIsMirroredOnlyOnceTheDiskHasSpaceForBothCopies`.

# An unreadable sector of the mirrored Raft log stopped every start (UD1)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** On ext4 over a device that fails the reads of one sector, a master exited with "Input/output error" at each start.
- **Cause:** The recovery wrote the last frame again in place. The kernel must read a block before it writes a part of it. The simulated disk let such a write succeed, so the existing test passed.
- **Fix:** The recovery writes whole blocks, and skips the unreadable one. The simulated disk now fails a partial write of an unreadable block.
- **Cost:** None that was measured.
- **Test:** `RaftDiskTest.logSurvivesAnyOneCorruptOrUnreadableBlock`.

# A corrupt sector of `wal/id` made all sole copies red (UD5)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** A data node that had restarted before it first reached its master had that file. Once it was corrupt, the intact WAL counted as an old disk.
- **Cause:** It was the only identity file without a mirror.
- **Fix:** It has a mirror, and each start writes both again.
- **Cost:** A start of a node that has the file writes two more small files.
- **Test:** `MembershipFileTest.keepsTheEarlierPositionsIfTheWalIdIsCorruptAtEachStart`.

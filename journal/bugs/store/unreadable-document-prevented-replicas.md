# An unreadable document on a last copy prevented every new replica (R36)

- **Found by:** a review of the project's records.
- **How it showed:** Each file copy failed on the bad sector, so the shard kept one copy on a failing disk until the documents in that sector were overwritten.
- **Cause:** Only corrupt documents were recorded as lost. A read error can end, so recording it would have discarded bytes that can be intact.
- **Fix:** After reads of a file have failed for 30 s, a file copy first links the last commit into `retained-ID/`, and then rewrites the file with the unreadable frames as lost ones. The [repair](copies-did-not-repair-each-other.md) reads the retained commit, so the documents return if the error ends. The links are deleted at the first commit without a lost document.
  A file whose first and last bytes are both unreadable is not rewritten, because an outage of the disk would otherwise turn all documents into lost ones.
- **Undone for large values:** An independent tester let a value's sector fail for 40 s, and changed the listing's price. That patch kept the lost value under a new sequence number, which no retained commit has, so the intact value never returned.
  Refusing such a patch would miss one between the commit and the rewrite, and a repair of single values was not built. So only records, which no patch can read, are recorded as lost. `keepsAnUnreadableValueUntilItsReadsSucceed` shows that, and `copiesAStoreWithAnUnreadableValue` is expected to fail.
- **Cost:** The retained commit takes up to the size of the shard once merges have replaced its files. The rewrite repeats the failing read for each record of the sector. In one run on real processes with a sector of records that returned `EIO`, the replica was active after about 25 s. Before the fix, there was none after 100 s.
- **Tests:** `UnreadableLastCopyTest`. It replaces an expected failure that required the loss to be recorded at the first failed read, and that also made the segment's index unreadable.

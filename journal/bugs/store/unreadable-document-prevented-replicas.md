# An unreadable document on a last copy prevents every new replica (R36, open)

- **Found by:** a review of the project's records.
- **How it shows:** Each file copy fails on the bad sector, so the shard keeps one copy on a failing disk until the documents in that sector are overwritten.
- **Cause:** Only corrupt documents are recorded as lost. A read error can end, so recording it would discard bytes that can be intact.
- **Narrowed:** The [repair](copies-did-not-repair-each-other.md) takes such a document from any other node that has it.
- **Tried, and undone (f505af94):** After reads of a file had failed for 30 s, a file copy linked the last commit into a directory of its own, and rewrote the file with the unreadable frames as lost ones. The repair read that commit, so the documents were meant to return when the error ended.
  A replica was then active after about 25 s, against none after 100 s. But an independent tester showed three ways in which 40 s of `EIO` lost intact data, all of which the earlier code survives:

  | trigger | why nothing returned |
  |---|---|
  | A partial update kept a lost large value. | The document had a new sequence number, which the retained commit lacked. |
  | The sector had tombstones of a segment without parity. | Only documents were repaired, so 137 deleted IDs were a 500 on every copy. |
  | The index had a write block, or failed over before the finalization. | The repair is a write, and reads other nodes only after the finalization. |

  A shard without a replica is the lesser harm. A further attempt must leave the primary's files as they are, and give the losses only to the new replica.
- **Tests:** `UnreadableLastCopyTest.copiesTheOtherDocuments` is expected to fail. `keepsItUntilItsReadsSucceed` shows that nothing is discarded.

# Copies with different corrupt documents did not repair each other (R35)

- **Found by:** a review of the project's records.
- **How it showed:** The shard stayed yellow, and gets of the primary's corrupt document were a 500, although the failed replica's files had it intact. An operator had to restart both nodes in turn and copy the documents by hand.
- **Cause:** The only repair was a rebuild of a whole copy, which the retention rule rightly refuses while the primary is damaged.
- **Fix:** `DocumentRepair` asks every node with files of the shard for the write with the damaged document's sequence number, and logs it again on the condition of its term and sequence number. The primary is then intact, and the existing rules rebuild the other copies.
  `CommitLookup` reads a closed store without opening it, so the lifecycle of a copy has no new state.
- **Rejected:** A replacement of the record inside its segment keeps `_seq_no` and ignores write blocks. But it races with patches and with the collection of values, and repairs one copy only.
- **Cost:** A repaired document has a new `_seq_no`, so one `if_seq_no` of it can conflict. A damaged primary reads its damaged files every 30 s, and sends one request for each damaged document and source. An intact one checks a flag on each tick. Not measured. Format version 5 adds `FetchDocument`.
- **Left:** No repair runs under a write block or, from another node, before the finalization. A closed copy cannot supply a write that only its log has as a patch.
- **Tests:** `CorruptStoreTest.copiesWithDifferentCorruptDocumentsAreRepairedFromEachOther`, which replaces the test of the manual procedure, and the tests of `LostDocumentRetentionTest` whose names start with `repairs`.

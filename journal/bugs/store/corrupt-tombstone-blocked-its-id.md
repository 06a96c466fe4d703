# A corrupt tombstone blocked its ID (R37)

- **Found by:** a review of the project's records.
- **How it showed:** On a last copy, writes and gets of the ID were a 500 for `index.gc_deletes`, and reindexes failed until a merge had dropped the tombstone.
- **Cause:** A tombstone's versions exist only in its record. Without them, no write can be told from a late event that would restore a sold listing.
- **Fix:** From format version 5 on, a segment has the XOR of the 64 KiB stripes of its tombstones. A read restores a corrupt or unreadable tombstone from it, verifies the result by the record's checksum, and marks the segment for a rewrite.
- **Rejected:** A second copy of each tombstone needs a second pass or a buffer in each merge, and doubles their size. Accepting writes without the versions is unsafe.
- **Cost:** Twice the size of its tombstones for each segment, and at most 128 KiB, because the section has its own parity. A flush or merge XORs the bytes of each tombstone. The time was not measured.
- **Left:** A segment from before the finalization has no parity until it is merged, and its tombstones expire within `index.gc_deletes`. Two corrupt tombstones at the same offset of different stripes are lost.
- **Tests:** `TombstoneParityTest` and `CorruptStoreTest.corruptTombstoneStillRefusesLateEventsAndAcceptsNewOnes`. `LostTombstoneTest` now writes format version 4.

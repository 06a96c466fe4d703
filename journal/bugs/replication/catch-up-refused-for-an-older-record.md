# A catch-up was refused for a corrupt record that it did not need

**Found by** an independent test of the handling of lost documents, which had introduced the bug.

**How it showed.** A replica returned with an intact document whose header was corrupt on the primary. It got a file copy instead of a catch-up, and the document was then lost on both copies.

**Cause.** The search for the first record of a catch-up skipped corrupt records, so one at the end of a segment, or just before the range, counted as a part of the range.

**Fix.** The index supplies the sequence number of a corrupt write, and segments before the start of the range are not read. A corrupt tombstone directly before the range still causes a file copy.

**Cost.** None.

**Test.** `LostDocumentTest.aCatchUpSkipsTheCorruptLastRecordOfAnOlderSegment`.

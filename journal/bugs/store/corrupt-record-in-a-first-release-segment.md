# A corrupt record in a segment of 0.1.0 prevented every file copy

**Found by** a review of [an earlier fix](../replication/corrupt-document-prevented-file-copies.md).

**How it showed.** The shard got no replica until the document was overwritten.

**Cause.** Such a segment cannot list lost records, and its conversion is a merge, which needed every live record.

**Fix.** A merge copies the bytes of a lost record, and takes its ID from the index. A sole copy converts a damaged segment of 0.1.0 that way before a file copy. Segments with lost records are now merged like any other.

**Cost.** Such a merge reads the segment's ID terms once more.

**Tests.** `LostDocumentTest.aFileCopyConvertsASegmentOfTheFirstRelease` and `aMergeKeepsTheDocumentLost`.

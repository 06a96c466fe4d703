# A corrupt record header gave a wrong external version and no routing

**Found by** a code review.

**How it showed.** A write over a corrupt header took `_version` for the last external version. After three unversioned edits, that refuses the feed's next three events as conflicts.
A write by query or a reindex also saw the document without its routing.

**Cause.** The index, which replaces the header, had no external version, and the routing was not read from it.

**Fix.** A hidden column has the distance between the two versions. `IndexedHeaders` reads it, and finds the routing among the terms of `_routing`.

**Cost.** One more numeric column, whose values count a document's unversioned writes. Documents that an earlier release indexed keep the upper bound until their next write.

**Test.** `LostDocumentTest.theIndexHasTheVersionsAndTheRoutingOfACorruptHeader`.

# A patch over a corrupt record header lost intact values

**Found by** a review of the storage manual.

**How it showed.** A last copy replayed a price update of a document whose record header was corrupt. Every read of the document's large values then failed, although their frames were intact.

**Cause.** Only the header has the references to the values, and a patch names them by their digests.

**Fix.** `ValueScanner` reads the value files, newest first, until it has found each digest, and appends a copy of each value. A frame has no length field, so the scanner follows
the Zstandard block headers and confirms the frame by its checksum. It copies the value because the frame can be another document's garbage, which a running collection drops.

**Cost.** Each such patch can read all value files of the shard once, during which the shard applies no write.

**Test.** `CorruptLargeValueTest.aPatchKeepsTheValuesOfARecordWhoseHeaderIsCorrupt`.

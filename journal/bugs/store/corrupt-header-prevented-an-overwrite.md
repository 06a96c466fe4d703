# A corrupt record header prevented overwriting its document

A review of the storage manual found that a last copy could not overwrite or delete a document whose record header was corrupt, so the index had to be loaded again.
The write needs the previous version, which it read from that header.

A sole copy now takes `_version`, `_seq_no` and `_primary_term` from the segment's index. The last external version is not indexed, so `_version`, its upper bound, stands for it.


`CorruptStoreTest.lastCopyOverwritesADocumentWhoseRecordHeaderIsCorrupt` shows it.

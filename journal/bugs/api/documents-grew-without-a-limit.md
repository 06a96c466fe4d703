# Updates grew a document until reading it ended the node

Independent tests of the store and of memory limits each added members to one document, 330 MB and 400 MB in all. One get then ended both
nodes with an `OutOfMemoryError`, and a catch-up ended the primary at every start.

An update measured only the source without its omitted values, and readers reserved memory after they had joined the source.

`DocumentSizes` now refuses an update that grows the whole source beyond 100 MiB or an eighth of the heap, except for small edits. Gets, hits and
scans reserve the length of the values, which the record has, before they read them. A catch-up refuses a document with too many new bytes, and
the copy receives files instead.

The cost is a file copy where a catch-up would have had to send over 32 MiB of one document. A replica of release 0.2.0 does not switch to
files, so it retries such a catch-up until it is upgraded.

`DocumentSizesTest`, `LargeDocumentTest` and `CatchUpTest.copyReceivesFilesIfADocumentIsTooLargeForACatchUp` show it.

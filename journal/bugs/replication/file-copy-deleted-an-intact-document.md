# A file copy deleted the last intact version of a lost document

**Found by** a code review.

**How it showed.** A document was corrupt on a shard's only in-sync copy, and intact on a stale replica. If that replica needed a file copy, its files were replaced.

**Cause.** The primary recorded the document as lost so that the file copy could proceed, without considering the target's files.

**Fix.** While a live document is lost, the primary refuses a file copy to a target whose log is not empty. An empty target still receives the files.

**Cost.** The stale replica retries until the document is overwritten or deleted, even if it never had the document. The intact version is kept, but is not restored automatically.

[Unassigned files](unassigned-files-had-an-intact-document.md) needed a second fix.

**Tests.** `FileCopyTest.staleCopyKeepsItsFilesUntilALostDocumentIsOverwritten`, `FileCopyTest.emptyCopyReceivesFilesWithALostDocument` and `LostDocumentTest`.

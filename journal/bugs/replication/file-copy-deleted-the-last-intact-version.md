# A replica deleted the last intact version of a document to make room

**Found by** an independent test of 0.4.0 (D2).

**How it showed.** A stale replica on a disk that was 82% full deleted its files before a file copy. The transfer then found a corrupt value on the primary, and no disk had the document.

**Cause.** `FileCopyTarget` deleted the old store on the evidence of the probe alone, which says nothing about corruption that the primary has not read.

**Fix.** That deletion asks `FileRetention`, as every other one does, so the primary verifies its files first. A verification counted for the whole life of an allocation, and now counts for 60 s.

**Cost.** The primary reads its files once more before such a file copy.

**Tests.** `FileCopyTest.oldFilesAreKeptIfThePrimaryHasCorruptionThatNothingHasRead`.

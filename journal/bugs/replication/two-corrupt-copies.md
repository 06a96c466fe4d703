# A corrupt copy was deleted before the other one was verified

**Found by** a code review.

**How it showed.** Each of a shard's two copies had a different corrupt document. The copy that found its corruption first deleted its files. The file copy then found the other document corrupt, and recorded it as lost.

**Cause.** A primary [withheld the evidence for a deletion](unassigned-files-had-an-intact-document.md) only for corruption that it knew of.

**Fix.** Only a corrupt copy asks for that evidence while it is assigned. For such a request, the primary first verifies all its committed files, once for each allocation.
From format version 3 on, the request names the allocation; before, the primary takes it from its own cluster state, which can lag. If the primary is corrupt too, both copies keep their files,
and [two restarts](../../../docs/internals/storage.md#lost-documents) return both documents. Keeping the old files beside the new ones was rejected, because it needs twice the space and a recovery without an open store.

**Test.** `CorruptStoreTest.copiesWithDifferentCorruptDocumentsAreRepairedFromEachOther`.

**Cost.** The rebuild of a corrupt copy starts after an unthrottled read of the primary's files. With two corrupt copies, the shard stays yellow until an operator acts.

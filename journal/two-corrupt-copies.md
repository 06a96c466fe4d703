# A corrupt copy is deleted before the other one is verified

**Found by** a code review. It is open.

**How it shows.** Each of a shard's two copies has a different corrupt document. The copy that finds its corruption first deletes its files. The file copy then finds the other document corrupt, and records it as lost.

**Cause.** A primary [withholds the evidence for a deletion](unassigned-files-had-an-intact-document.md) only for corruption that it knows of.

**Options.** The primary could first read all its files, but the request for evidence does not say that the sender is corrupt, so every stale copy would cause that read. The corrupt copy could keep its files until the new ones
are complete, but a recovery starts only from an open store. Both change the recovery protocol, and neither was built.

**Test.** `CorruptStoreTest.aDocumentSurvivesIfTheOtherCopyHasAnotherCorruptDocument`, which is expected to fail.

# A catch-up that did not fit on the disk was repeated without end

**Found by** an independent test of 0.4.0 (D5).

**How it showed.** A replica on a disk that was 56% full stayed yellow, and each attempt took its node to the flood stage.

**Cause.** A catch-up keeps the files of the last commit until its end. Its abort did not count toward a file copy, which can replace them.

**Fix.** The target reads the free space after each batch, and changes to a file copy before the flood stage. A refused commit of a catch-up counts as a failed one. An estimate in advance was not built, because the source learns the size only by reading the changes.

**Cost.** One query of the free space for each batch.

**Tests.** `CatchUpTest.catchUpThatDoesNotFitBesideTheLastCommitBecomesAFileCopy`.

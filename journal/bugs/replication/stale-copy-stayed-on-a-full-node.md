# Stale copies on a full node stayed forever

**Found by** an independent test of 0.4.0 (C5).

**How it showed.** 20 copies stayed `INITIALIZING` on a node at the flood stage, and used up the recovery slots of the other nodes.

**Cause.** Such a copy receives nothing, and the allocator replaces only active copies and those of failed nodes.

**Fix.** The copy reports itself as failed after 30 s at the flood stage, as a file copy without space does. The master then places it elsewhere, and the node deletes its files once that copy is active.

**Cost.** If no other node can take the copy, it returns only when the disk is below the high watermark, instead of the flood stage.

**Tests.** `FullDiskTest.staleCopyAtTheFloodStageIsReturnedToTheMaster`.

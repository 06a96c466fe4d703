# Stale copies stayed on a full node forever (C5)

**Found by** an independent test. A node restarted past the flood stage. Its 20 copies stayed `INITIALIZING`, and used up the recovery slots of the other nodes.

**Cause.** A primary sends nothing to an out-of-sync copy at the flood stage, and the allocator moved only active copies.

**Fix.** Such a copy is dropped and rebuilt if another node can take it. The high watermark was not used, because a copy below the flood stage catches up for far less than a rebuild.

**Cost.** If no node can take it, the copy still keeps its slot.

**Test.** `FlappingNodeTest.staleCopiesAreRebuiltOnlyIfTheirNodeIsAtTheFloodStage`.

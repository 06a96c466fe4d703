# A drain retired the copy that should stay (C4)

**Found by** an independent test. With `auto_expand_replicas: 0-1` on two nodes, a drain deleted the other node's replicas and copied them back. The drained node then lost its disk, and a third of the documents.

**Cause.** The exclusion lowers the replica count, and the choice of the surplus copy preferred to keep the primary, wherever it was.

**Fix.** A copy on a slow node or with a reason for eviction is the surplus one, also if it is the primary. Another copy then becomes the target of its relocation, so the usual hand-over runs, and no data is copied.

**Cost.** One hand-over for each such shard.

**Test.** `PlacementSettingsTest.drainRetiresOnlyTheCopiesOfItsNode`.

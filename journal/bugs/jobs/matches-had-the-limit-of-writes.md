# A job's matches had the limit of coordinated writes (UJ5)

**Found by** an independent test of the fix of F1. A fuzzy delete by query with 36 MB of matches in each shard failed on a heap of 256 MiB, below the documented fifth.

**Cause.** The matches shared one parameter with the coordinated writes, whose limit is an eighth of the heap.

**Fix.** They have their own limit, `NodeMemory.getJobMatchBytes`.

**Cost.** Such jobs can take 7.5% more of the heap.

**Test.** None in the repository. The tester's script shows it on real nodes.

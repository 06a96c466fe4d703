# A `knn` job through a filtered alias skipped most matches (O1)

**Found by** an independent test of 0.4.0. A reindex with `k: 100` copied 10 documents.

**Cause.** The job put the alias's filter into an enclosing `bool`, so `k` was selected among all documents.

**Fix.** Its scroll passes the planned filter as the filter of the shard, as a search through the alias does. Searching the alias by name was rejected, because the alias of a reindex's source may change.

**Cost.** None.

**Test.** `SingleSelectionJobTest.selectsTheNeighborsAmongTheDocumentsOfItsAlias`.

# `_cat/recovery` omitted running restores

**Found by** a code review. The table was empty while a restore ran.

**Cause.** It had only the recoveries from a primary.

**Fix.** It lists each shard that a restore has not filled, with the type `snapshot` and the progress that the nodes report.

**Cost.** While a restore runs, the request asks every data node.

**Test.** `ClosedIndexRestoreTest.listsTheShardsOfARunningRestoreAsRecoveries`.

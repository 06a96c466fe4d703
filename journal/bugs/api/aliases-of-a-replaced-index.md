# A restore dropped the aliases of a closed index

**Found by** an independent test of snapshots. After a restore onto a closed index with `"include_aliases": false`, the next write to its alias
created an empty index of that name, and searches missed every restored document. An alias that was newer than the snapshot was dropped
with any value of that option.

**Cause.** The master removed the closed index with its aliases, and the restored index had only those of the snapshot.

**Fix.** The restored index inherits each alias of the closed one, unless the restore itself defines that name on one of its indices.

**Cost.** None. Unlike OpenSearch, a restore with aliases also keeps those that the snapshot lacks.

**Tests.** `ClosedIndexRestoreTest.keepsTheAliasesOfTheClosedIndex` and `movesAnAliasBackBetweenTwoReplacedIndices`.

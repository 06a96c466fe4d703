# A new copy discarded the retained log of a missing store

**Finder.** An independent test of the [fix for unassigned files](retained-log-without-its-store.md).

**Symptom.** On two data nodes, the node with retained files started once without its `shards` directory. Its unflushed acknowledged writes were lost, and health was green.

**Cause.** The master assigned a replica before the node had reported the files. Opening the empty store discarded the log.

**Fix.** If the log has unflushed entries of an earlier history, a recovering copy inspects its store before the first opening, as for unassigned files.
If that inspection fails with an I/O error, the store is opened as before, so that a damaged one is still replaced.

**Test.** `FileRetentionTest.retainedLogSurvivesAnAssignmentWithoutItsStore`.

**Cost.** Such a node takes no copy of the shard until an operator decides, as when it has its store.

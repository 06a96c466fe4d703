# The promotion of retained files without their store emptied the shard

**Finder.** An independent test of the [fix that keeps their log](retained-log-without-its-store.md), which caused it.

**Symptom.** A node with retained files started without its `shards` directory. `accept-data-loss` accepted that node without `--empty`, and the intact copies were replaced by an empty one.

**Cause.** The node reported the end of the log that it kept, although a promotion discards a log that does not continue the store's commit.

**Fix.** The node reports the inspected commit, as it does for an assigned copy. A restore also no longer takes such a log for one that is joined to its commit; that part has no test.

**Test.** `FileRetentionTest.retainedLogWithoutItsStoreReportsNoOperation`.

**Cost.** None.

# One start without a retained store discarded its WAL entries

**Finder.** A code review.

**Symptom.** A node had unassigned files with acknowledged writes that the primary of a later history lacked. It started once without the shard's directory.
After the directory was back, the files were no longer retained, and their unflushed writes were gone.

**Cause.** The inspection of unassigned files joined the log to whatever commit it found, which discards the entries that do not continue it.
The [earlier fix](start-without-the-store.md) covered only in-sync copies.

**Fix.** The inspection joins them only after the primary has given the evidence for deleting that log. A copy that the master assigns to the node before it
has reported the files needed [another fix](retained-log-of-an-assigned-copy.md).

**Tests.** `FileRetentionTest.retainedLogSurvivesOneStartWithoutItsStore`, and `MismatchedStoreTest.unassignedStoreIsDeletedIfThePrimaryHasItsLog`.

**Cost.** One more request before such files are deleted.

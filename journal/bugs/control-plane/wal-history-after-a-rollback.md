# The WAL history marked a current disk as old after a rollback

**Finder.** An independent test of the [WAL history](../replication/start-without-the-wal.md), which caused it.

**Symptom.** A node was rolled back to 0.2.0, got the data role or its `wal` mount there, and was upgraded again. Its sole copies were red.
Separately, a corrupt `cluster/wal-history` prevented a start, also without the data role.

**Cause.** Every process that the history lacked was assigned to the WAL of the last recorded start, but 0.2.0 does not write that file.

**Fix.** Once the file exists, each start records its boot ID. An unknown process counts in the current WAL, as 0.2.0 assumes, or in the last recorded one if the current WAL is empty.
With a corrupt history, the node starts and reports every earlier process at position 0, so its disk counts as old.

**Test.** `MembershipFileTest`.

**Cost.** One more small write at each start of a node that has the file. If two WALs with records are exchanged during an upgrade's restart, only their positions are compared, as in 0.2.0.

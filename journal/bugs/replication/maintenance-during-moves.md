# `_flush` and `_forcemerge` failed when a replica moved

An independent test of large clusters found this.

**How it showed.** The request answered 503 "primary shard is not active" while health was green.

**Cause.** A replica's task was bound to the node that had the copy at the start.

**Fix.** A task stays with its copy through a hand-over, and follows a copy that has left to one that no other task has. Only a shard without any copy to send to fails. It costs nothing.

**Test.** `MaintenanceFailoverTest`.

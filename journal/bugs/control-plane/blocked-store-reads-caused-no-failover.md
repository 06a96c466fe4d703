# Blocked store reads caused no failover (R103)

**Found by** an independent tester, who blocked the reads of a primary's store files while its WAL worked. For 100 s no get was answered, and health was green.
A matrix of all loops on all roles then showed the same for the client loop, and for the state loop of a master that does not lead.
Blocking each lane of real processes showed it for the leader's state lane. A second tester found it by freezing only the file system of the stores.

**Cause.** Heartbeats covered only the control loop, the data loop and the WAL's fsync.

**Fix.** `FileCalls` registers each system call on a store file, and `StallMonitor` finds the calls that do not return and the loops that start no task. The node reports them in `NodeProblems`.
Health is then yellow, and the master marks the node slow at once. A master's stalled state loop is reported in its heartbeats, like a stalled data loop.
A leader hands over when no other node has applied its versions for 5 s.

| rule | verdict |
|---|---|
| The age of the oldest store task | Rejected. Queues of an overloaded node reach 30 s, and it would lose its copies. |
| A running pool thread whose CPU time does not advance | Rejected. A driver that polls uses some CPU time, as the tester's shim does, and a threshold also matches a long search on a busy disk. |
| **The age of one system call** | Chosen. |
| Fail only the copy | Rejected. The shards of a node share pools and batches, so one blocked store soon stops the others. |
| Mark the node offline | Rejected. One read that never returns would make its unreplicated shards red for good. |

**Cost.** Each call on a store file inserts and removes one map entry. That added 0.07 to 0.24 µs to a cached read of 1.3 µs. A read or write that takes 5 s now moves the node's primaries, and starts the rebuild of its copies.
With the tester's script, gets succeed again after 6.9 s.

**Left.** A deadlock or an endless loop in a pool is not detected, and neither is a blocked deletion or directory listing.
A data node whose state or data lane is blocked is not named within 10 s, because an overloaded node can look the same.

**Tests.** `StalledComponentScenarioTest`, `StallMonitorTest`.

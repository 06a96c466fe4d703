# Searches of a removed copy missed acknowledged writes

**Found by** the history checker, which then exempted it, and an independent test with partitions. A node was cut off, a listing was
deleted with status 200, and searches through that node returned it with `_shards.failed: 0` until its state lease ended. With two of three
data nodes cut off together, they renewed each other's lease, and returned it for all 40 s that were observed.

**Cause.** A primary acknowledged writes as soon as the master had removed the copy from the in-sync set. Only refreshes waited until that copy
could no longer answer.

**Fix.** Writes wait too, as do no-ops, conflicts, recognized retries, drains and the summary from which a job resumes. An index with a
`refresh_interval` promises nothing before a refresh, and does not wait.

The old wait of a refresh was for the whole cluster, and every new term repeated it. For writes, that would have turned any unrelated failure
into a stall. So `RemovedCopies` follows a shard's routing in every role, and the master answers for the removed copy's node alone: at
once if it has applied the removal, restarted, stopped cleanly or been forgotten. Only a process that cannot know the earlier routings waits
for the whole cluster.

**Cost.** After a kill, a freeze or a partition, the writes of the affected shards wait 5.6 s longer;
[the failover times](../../../docs/guarantees.md#failover-times) have the figures. With most data nodes offline, they time out until the node returns or
is forgotten. That follows from another promise: a majority of data nodes keeps answering searches without a master, and the master cannot
tell such a majority from stopped nodes. `AwaitAcknowledgement` has one more component in format version 3.

**Not done: a shorter lease.** Nodes poll each other from 3 s on, so that an election causes no poll, and a round of 400 nodes is 160,000 polls.
The 2 s that remain cover two rounds. A lease of 3 s would save 2.2 s of the wait, but every election after a frozen master would start those
polls, and a pause of 3 s would stop a node's searches. Nodes of 0.2.0 also hold leases of 5 s.

**Tests.** `RemovedCopyTest` and the write tests of `StateLeaseScenarioTest`. Both checkers lost their exemption, and the history checker now
takes a no-op, a conflict or a 404 as an acknowledgement. Without the wait, all 9 tests of the former fail, 5 of the latter, and 7 of 400 random seeds.

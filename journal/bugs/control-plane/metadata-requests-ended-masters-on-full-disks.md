# Metadata requests ended every master on full disks

**Found by** an independent tester, who let another program fill the masters' ext4 disks. About 300 changes of one setting ended a sole master, and after 360 it exited at every start, so no index could be deleted.
One request that created an index with 150 KB of synonyms ended all three masters.

**Cause.** The Raft log has a reserve of its own size plus 64 KiB, but it was compacted only after 1,000 entries or 8 MB. Nothing refused an entry that did not fit, and a failed write of the log stops the node.
A master without data also reported the disk usage of its start for ever.

**Fix.**

- A master compacts its log as soon as it cannot extend the reserve. Changes that do not enlarge the state then fit for good.
- While the masters with room for an entry are no majority, the elected one refuses each request that adds definitions with a 429. Deletions, small settings and the nodes' own requests keep the reserve.
- A master without data reads its disk usage once a second.

One full master of three refuses nothing, because a new field would otherwise fail writes for a local fault. That master still stops if the state doubles meanwhile. A disk that fills in the second before a large request also still ends its master.
Retrying a failed write instead of stopping was not built: an entry that fits no disk would then block every failover behind it.

**Cost.** On a full disk, a master encodes the whole state at each commit while the state exceeds the size at which the disk filled. That was not measured. Nothing changes otherwise.

**Tests.** Two cases of `FullMasterDiskScenarioTest` fail without the fix. The tester's script now passes 3,000 requests without an exit, and the large request is a 429.

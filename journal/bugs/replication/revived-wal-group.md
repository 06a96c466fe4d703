# A discarded WAL group was replayed once it could be read again

**Finder.** An independent test of the storage fixes.

**Symptom.** The last group of a WAL failed its checksum during one start, and was valid at the next. Its unacknowledged writes then replaced
the sales that had been acknowledged in between, on the intact replica too.

**Cause.** The first start took the group for a torn tail, and continued before it. The replay noticed a gap between groups, but not an overlap.

**Fix.** The replay of a segment ends at the position that the next one continues. Any other overlap counts as corruption.

**Tests.** `WriteAheadLogTest.groupThatWasTakenForATornTailIsNotReplayedAfterALaterOne`, `groupThatAnIdleProcessTookForATornTailIsNotReplayed`, and
`DiscardedWalGroupTest.unacknowledgedWriteStaysDiscardedAfterAnIdleProcess`.

**An idle process.** Another independent test showed that a process which appended nothing left no such segment, so documents changed under a write block.
A process now appends a group without records when it joins, before any copy answers its primary. Earlier releases read that group.

**Cost.** A start reads the first group of each segment twice, and begins a segment even if the node stays idle.

**Limit.** A node at the flood stage appends the group only once that stage ends, because a stalled WAL would keep its copies from rejoining.
`DiscardedWalGroupTest.unacknowledgedWriteStaysDiscardedAfterAProcessOnAFullDisk` is expected to fail.

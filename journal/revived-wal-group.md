# A discarded WAL group was replayed once it could be read again

**Finder.** An independent test of the storage fixes.

**Symptom.** The last group of a WAL failed its checksum during one start, and was valid at the next. Its unacknowledged writes then replaced
the sales that had been acknowledged in between, on the intact replica too.

**Cause.** The first start took the group for a torn tail, and continued before it. The replay noticed a gap between groups, but not an overlap.

**Fix.** The replay of a segment ends at the position that the next one continues. Any other overlap counts as corruption.

**Test.** `WriteAheadLogTest.groupThatWasTakenForATornTailIsNotReplayedAfterALaterOne`.

**Cost.** A start reads the first group of each segment twice.

**Open.** If the process that discards the group appends nothing, no segment records that, and the next start replays it. No acknowledged
write is lost, but documents can change under a write block. A durable group at each start would close this, and must not prevent a start on a
full disk; it was not attempted. `groupThatAnIdleProcessTookForATornTailIsNotReplayed` is expected to fail.

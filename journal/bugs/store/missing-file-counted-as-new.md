# A missing file counted as proof of a new or empty state

Three bugs of 0.3.0 had this cause: a discarded WAL group returned after a start on a full disk, a sole copy of 0.2.0 answered as empty without its
`shards` directory, and a retained log was discarded after a failed inspection. The first two had tests that were expected to fail, and the third came
from reading. The rule is now to record each fact in advance, and to treat its absence as an error.

## The end of the WAL

An idle process recorded its discarded tail by a group without records. That group needed a segment, so a full disk omitted it, and its own corruption
made sole copies red. The file `wal/end` replaces it. A prototype showed that `RecordFile.reserveNextWrite` must fsync, because a power loss removed the reservation.

| question | options | choice |
|---|---|---|
| When is it written? | The prototype wrote it on the data loop when the node joined. An asynchronous write needs a gate before every answer of a copy. | It is written at startup, where blocking is allowed and nothing has answered. `cluster/membership` makes the shorter position permanent at the same time. |
| What if the write fails? | Serving reopens the bug. Taking the space of `spare` would stall the next write on that disk. | The node does not start, unless the WAL has no segment. After the first start, the space is reserved. |
| What if it is corrupt? | Counting the last group as damaged would make sole copies red for a file that holds no data. | It counts as absent and is written again. |
| What if 0.3.0 runs in between? | That release does not update the file. | A valid first group of a later segment takes precedence. |

The prototype had dropped one property of the empty group: it proved that the group before it had been durable. The replay now reports a stored end
beyond the last valid group as corruption. A restart no longer begins a segment.

## A missing store

The first design created a store only for a copy that recovers, is `unconfirmed`, or became in sync in this process. But the master marks both copies
of a new shard as in sync before they have a store, and also a sole copy on its own node. A power loss directly after an index is created would then need
`accept-data-loss --empty`. Making every first copy `unconfirmed` would cost a state version and delay the first write of each index.

The file that listed the processes since the last corruption of the WAL already answered the question: a copy that such a process received, and that has no record, is empty.
It is now written at every start, as `wal/boots`. Processes of earlier releases are not in it, so their copies need a store. The check precedes the opening, which
used to create an empty store in the mount point before refusing it.

That rule needs a WAL record for each store with data. A restore reported its shard before that record was durable, and now waits for it.

A copy whose store is missing reports itself like a corrupt one, because `accept-data-loss` had accepted a failed copy without `--empty`.

The simulator's store now writes its first commit when it is created, as the real one does. With that, seed 2181 of 1,500 found an older bug: if the creation failed on a node whose WAL
had an earlier corruption, the new shard was reported as damaged and stayed red. A copy that became in sync in this process, has no record and opens for the first time is now known to be unwritten.

## A failed inspection

`mustPreserveLog` gave up after any failure, so that a store whose reads keep failing could reach the opening, which classifies it as damaged. The inspection now does that
classification itself, and the log is kept until the primary's history permits its deletion.

## Other code of this kind

| code | finding |
|---|---|
| `describeStore`, `ShardDirectory` | `Files.exists` returns false after an I/O error, so an unreadable store was described as empty. Fixed. |
| `FileDisk.listFiles` | `Files.isRegularFile` omitted a file whose attributes were unreadable. An unreadable `node` file gave the directory a new identity. Fixed. |
| a repository without a root | See [the root of a repository](../snapshots/repository-without-a-root.md). |
| a missing `node`, `cluster` or `raft` | By reading, each counts as an empty or old disk, and files are deleted only on evidence. Unchanged. |
| a missing `witness` | It equals a witness on an old disk, which the assumption of one bad disk covers. Unchanged. |

## Tests

`DiscardedWalGroupTest`, `WriteAheadLogTest`, `DataDirectoryFixtureTest.detectsTheMissingStoreOfARestoredIndexAtTheFirstStart`, `MismatchedStoreTest`,
`NewShardScenarioTest`, `RestoreResultTest.aRestoredShardWithoutItsStoreIsNotServedAsEmpty`, `FileRetentionTest.retainedLogSurvivesAFailedInspectionOfItsMissingStore`,
`RepositoryFaultScenarioTest.reportsNoRestoredShardBeforeItsWalRecordIsDurable`, `LuceneStoreProviderTest.describesNoUnreadableStoreAsMissing` and
`DataDirectoryTest.takesNoNewIdentityIfTheNodeFileIsUnreadable`.

## A checkpoint counted as a write

Seed 4010 left a new shard red. Its store could not be created on a full disk, and the release of a WAL segment then summarized every
log, also this empty one. The next process took the summary for a record, and refused the missing store. The first guess, that
`wal/boots` had not been written, was wrong: it listed the process. A checkpoint now omits a log that never had a store
(`LostWalRecordsTest.releaseKeepsAShardWithoutAStoreUnwritten`). Ignoring empty summaries in the replay would not do, because the
summary of a restored store that was never opened is empty too.

# The identity of a WAL did not follow its segments

**Symptom.** A node started once with an empty `wal` directory. The operator then copied the original segments into that directory, and the sole copies stayed red.
They also stayed red if the node could not write to the empty directory.

**Cause.** The ID of a replacement WAL was the file `wal/id`. Copied segments took the ID of their new directory, and an unwritable directory got none.

| option | result |
|---|---|
| Refuse to start without the WAL. | A node whose WAL is really lost could not recover by itself. |
| Derive the ID from the range of segment numbers. | A position has 31 bits for the segment, and a node that writes 10 MB/s fills 2^20 segments in 19 days. |
| Store a checksum of each segment's first group in a side file. | It adds a write for each segment, and cannot tell a mixture of two logs from corruption. |
| Write `wal/id` before the first record. | The process usually writes records, so its segments are mixed with the copied ones. |
| Put the ID in each group. | Chosen. It costs 8 bytes for each fsync, and only in a WAL that began in an empty directory after the node's first start. |

**Fix.** From format version 4 on, such a WAL has groups of version 2, with an ID that starts with the boot count. In a directory with several logs, the oldest one is replayed,
because only an operator can have put it there. The segments of the others are renamed and kept. Either choice is safe, because the processes of another log are reported at position 0.
`cluster/wal-history` is written at every start, so that its space is reserved before a start on a full disk needs it.

**Limit.** Release 0.3.0 cannot read those groups, so a WAL that begins before the finalization keeps `wal/id`, which must be replaced together with its segments.

**Tests.** `OldDiskScenarioTest.onlyCopyServesAfterItsSegmentsAreCopiedIntoANewWalDirectory`, `WriteAheadLogTest.replaysOnlyTheOriginalLogAfterItIsCopiedIntoItsReplacement`
and `MembershipFileTest.reportsThePositionAfterOneStartWithAnUnwritableEmptyWal`.

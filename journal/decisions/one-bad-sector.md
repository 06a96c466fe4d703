# Surviving one bad sector on a node without a peer

**Problem.** On 0.4.0, one corrupt byte lost 20 of 120 acknowledged documents in the last WAL group, made a shard of 20,100 documents red in a small
segment, and stopped a node in its file `node`. The project had called these assumptions.

## The WAL

| option | bytes of a small fsync | bytes of a group of 1 MiB | why not |
|---|---|---|---|
| a second fsync with a commit mark | 8 KiB | 0.4% more | It doubles the latency, and only detects the loss. |
| a second copy of each group | 8 KiB | 100% more | A bulk load would write twice as much. |
| **one XOR block for each group** | 8 KiB | 0.5% more | chosen |

These are counts from the layouts, and no option was timed.

Parity needs to know which block is bad. The first design tried each block against the record checksums. That is quadratic: a torn group of 16 MiB, which
any power loss can leave, would take 4,096 checksums of 16 MiB. So a group also has a checksum of each block. If the bad block is the first, the length is
unknown, and the running XOR of the starts of the later blocks yields a valid header exactly at the parity block. Only the position after a valid group is
tried, so a start scans one segment once more.

A start writes a restored group again. A running node only reads through the parity, because the file can be renamed and reused during its write.

The end of the last segment is preallocated. One unreadable block there stopped the start, because it could hide a group. With parity it cannot.

## The Raft log

Its frames are small and unaligned, so parity for each frame would need 8 KiB for each. The file has each block twice instead, and a frame is valid if
either copy is. Appends still take one fsync.

## Small files

`node`, `cluster/membership` and `cluster/wal-history` have a separate mirror. A second copy inside the file would save fsyncs, but 0.4.0 could not read
it, and a new node writes these files before it knows the version of its cluster.

## What one sector still costs

The records and the large values of a store have no redundancy. On a sole copy, the documents in a bad sector answer a 500 that names their IDs, and the
rest of the shard serves. One XOR sector for each segment would cover the records, but value files grow between commits, and would need their parity in
each commit. That was not built.

The simulator's faults now damage three adjacent blocks of the WAL, and both copies of a block of the Raft log, so that they still reach the code for a
damaged log.

The simulator found that a segment of 8 KiB then holds one group, so that the record of each release filled another segment, and the WAL was trimmed forever.
A segment now has at least 16 KiB.

# File copies and the page cache

## Problem

A recovery moves whole shards through a source and a target that are serving searches. With buffered
I/O, each copied byte evicts a cached one once memory is full.

The choice below has since changed: direct I/O is also cheaper, so it is used for every read and for all
received values. See `file-transfer.md`.

## Options

| option | verdict |
|---|---|
| always direct I/O | rereads from disk what is cached, and leaves a new copy cold although memory is free |
| `posix_fadvise(DONTNEED)` after each chunk | needs a native call, and on the source must know which pages were cached before |
| direct I/O only while under a tenth of memory is free, and only for ranges that are not cached | chosen |

The target writes a segment's Lucene files through the cache in any case, since its first searches
would read them. The header gives their length. The first version also read each received file again
to verify it; the checksum is now computed as the chunks arrive.

## Measured

A 256 MiB file in 512 KiB chunks on ext4, one run, with `fincore` after each step:

| | write MiB/s | read MiB/s | cached afterwards |
|---|---|---|---|
| memory free | 881 | 1,243 | 256 MiB |
| memory scarce (forced) | 571 | 336 | 0 |

## Read-ahead on records

The first run with more data than page cache (6.9 GB against 4.2 GB a node; the setup is in
`docs/internals/replication.md`) collapsed before any recovery. The disks had a read-ahead of 8 MiB, which we were
not permitted to change, and Linux applies it around every page fault of a mapping.

| mapping of records and tables | major faults/s a node | disk reads | goodput of 1,500 operations/s |
|---|---|---|---|
| default | 45 | 250 MiB/s, the cap | 14 (the nodes were restarted before the backlog drained) |
| `MADV_RANDOM` (chosen) | 1,000 to 1,500 | 4 to 7 MiB/s | 1,484, from a cold start |

Lucene's part of the file keeps read-ahead, because columns are decoded sequentially. A merge reads
records through a second mapping, and a source of more than a page is prefetched whole.

## A native leak in direct I/O

After three recoveries under memory pressure, nodes with an 8 GiB heap held 9.0, 10.6, 12.3 and 13.2 GB of
anonymous memory, and the kernel killed the last. Trimming the C heap returned only 125 MB. In JDK 25,
`sun.nio.ch.Util.getTemporaryAlignedDirectBuffer` takes a cached buffer and, if it is not aligned, drops it
without freeing it: one chunk leaks for each direct read or write of a heap buffer. `CopyIo` now passes
its own aligned buffer.

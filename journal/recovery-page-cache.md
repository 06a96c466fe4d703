# File copies and the page cache

## Problem

A recovery moves whole shards through a source and a target that are serving searches. With buffered
I/O, each copied byte evicts a cached one once memory is full.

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

The effect on search latency with more data than memory was not measured here.

# Block checksums in private memory

## Problem

Release 0.1.0 mapped its segment files, and Lucene verifies nothing while it searches. Zeroing 4 KiB of a price column
under an open store made a count return 1,024 instead of 1. The background pass reads 4 MiB/s, which is 4 days for a
node of 1.5 TB. One block that returned `EIO` raised an asynchronous `InternalError`, which stopped the node after
every restart. Opening a store also read all of its Lucene files.

## Options

The figures are from a prototype on a busy virtual machine.

| option | cost | verdict |
|---|---|---|
| keep the mapping, and verify each block on first use | a "verified" bit costs nothing measurable | The kernel can evict a verified page and read it again, and a read error is still asynchronous. |
| keep the mapping, and verify the whole index every 10 s | CRC32C takes 0.08 CPU s/GB at 64 KiB and 0.23 at 4 KiB. For 2 GB and 9 GB of index that is 3% and 14% of a node's CPU time, or 9% and 41% | It still allows 10 s of wrong answers. |
| read 64 KiB blocks into private memory, and verify them there | 0.7 CPU s/GB, once | Chosen. Later damage to the file cannot reach an answer, and a read error is an ordinary exception. |

Records and large values are not in that cache. Each has its own checksum and is read from the page cache with one positional
read, so one bad record fails one document, and sources never evict the index.

## Freeing a block while searches read it

Vector loops need a column as contiguous memory, and the hottest call must take no lock and no reference. So a section
of a file is one range of anonymous virtual memory, whose blocks are filled on demand. These designs were considered
for eviction; only the last was built.

| design | why not |
|---|---|
| a reference count or a pin for each block | An atomic operation in the innermost loop, and values that straddle blocks. |
| `madvise` after a grace period | Every reader must announce itself. One that forgets reads zeros, which is a silent wrong answer. A merge of minutes would also stop every eviction. |
| a shared `Arena` for each block | Closing one is a handshake with every thread, and readers get exceptions at arbitrary reads. |
| detach the section, and let the JVM's garbage collector unmap it | Chosen. A reader's `MemorySegment` keeps its memory valid, whatever the cache does. |

The price is that eviction drops a whole section, whose hot blocks are then read again, and that it calls `System.gc()`,
as the JDK does for direct buffers. That happens at most once for each eighth of the capacity that is loaded. A segment
that a merge replaces frees its pages at once, so a node whose index fits never evicts.

The first version did that on the thread that needed a block, and waited up to 200 ms. It now runs in the background, and
a reader waits only once the loads are an eighth of the capacity ahead. My first attempt kept the rule that raises the
threshold above the memory that is still held after an eviction. With loads continuing meanwhile, the threshold rose
without bound, which the existing capacity test showed. It now counts only the evicted memory that is not yet freed.

References of tasks have since replaced the garbage collector; see [block-cache-references.md](block-cache-references.md).

## Huge pages and records

Huge pages made searches 1.12 times faster in a prototype, but one written block commits 2 MiB. So only a section that is
loaded whole gets them, and that happens while the cache has room. The records of a searched shard are copied into the
same cache, unverified, since each has its own checksum. That removed a system call from each hit and from each lookup of
an ID, which was 12 µs of a write on `market`. They are evicted first and never loaded on demand: a miss would read 64 KiB
for 200 bytes.

## Segments of release 0.1.0

They have no block checksums. Opening one reads its Lucene files and tables once, checks their CRC-32s, and computes
block checksums from the same bytes. From then on they use the same cache.

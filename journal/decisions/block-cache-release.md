# A task releases evicted blocks while it runs

## Problem

A task kept [each section that it had read](block-cache-references.md) until it ended. So a search of a shard beyond the cache was either unbounded, as in 0.4.0, or a 400, and a merge was unbounded.

## Options

| option | verdict |
|---|---|
| Map the file over the evicted pages | No reader changes, but the kernel can read such a page again without its checksum, and a read error is an asynchronous `InternalError`. |
| Spill evicted pages to a temporary file | The same two faults, and a large search writes as much as it reads. |
| Copy to the heap beyond the cache | Every read would see two kinds of `MemorySegment`, also in an ordinary search. |
| Release between segments | One segment can be many times the cache. |
| Release at each cancellation check | The loads between two checks have no bound, and many loops check while they hold memory. |
| **Release at the thread's next read** | Chosen. It covers every task, with or without checks. |

The earlier entries say that cursors keep the memory of columns and postings. That was a wrong guess: nearly every reader already asks its section again for each batch. Only `SectionCursor`, `StoredPostingsEnum` and `Prefetcher`
keep memory, and they now compare a counter of releases. The counter is global, because a thread-local lookup would cost each cursor more than a needless reload does. The scanner of a merge and the count of runs held two ranges at once, and no longer do.
A reader that forgets the rule gets an exception from the closed arena, and never other bytes.

A blocked task releases nothing. So once the evicted memory that tasks keep would take the total beyond 1.5 times the capacity, the cache shrinks, down to an eighth.
One read can still load a whole column of a segment, which is at most 8 MB for a single-valued field after an automatic merge.

To find other readers, the equivalence tests of searches, shared indexes and vectors ran on a build that evicted and released at one read in 200. None failed.

## Measured

One node with a heap of 512 MB and a cache of 32 MB had one shard of 1.5 million documents, whose single segment after a force merge has 1.5 GB. The idle process had about 655 MiB.
The figures are the kernel's peak of the resident memory (`VmHWM`), from one run each, on a machine with a load of 100 to 200. No limit of the kernel was in force.

| work | before | now |
|---|---|---|
| bulk load with its merges | | 788 MiB |
| force merge of 15 or more segments | 1,252 MiB, 87 s | 767 MiB, 187 s |
| `extended_stats` of 30 columns | 400 | 721 MiB, 5.8 s |
| eight of those at once | | 755 MiB, 8.2 s |
| update by query whose script reads 30 columns | 400 | 763 MiB, 61 s |
| 1,000 hits with 31 `docvalue_fields` | 881 MiB, 13 s | 735 MiB, 6 s |

The answers equal those of the earlier build with a cache of 3 GB, which took up to 2,125 MiB. A merge that exceeds the cache reads blocks again, which can explain its longer time; the load does not allow a closer figure.

For the cost of ordinary searches, both builds served 300 operations/s of the profile `market` with ten searches for each write, at the same time on the same four exclusive cores. In four windows of 35 s, the earlier build took 13.3, 11.5, 11.3 and 10.7 s of CPU time, and this one 13.1, 10.9, 11.1 and 10.7 s.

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

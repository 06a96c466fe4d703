# The block cache frees memory by references

## Problem

With a cache of 32 MB for 200 MB of segments, a node served 11 searches/s instead of 571 to 706, on half a core. An eviction called `System.gc()` and then waited up to
200 ms for the memory, which the waiting searches themselves held.

## Options

| option | verdict |
|---|---|
| A reference for each section that a task reads | An estimated 10 to 25 µs of contended cache lines for each search of a group, also on a node that never evicts. Not built in this form. |
| Free after every task that ran at the eviction has ended | Free for readers, but one merge of a minute would hold every eviction of that minute. |
| **Both, by section** | Chosen. |

A section that became complete while the cache was under three quarters full is *shared*: it is read with no reference, as before, and its eviction hands one to every running task.
Such sections total less than the capacity, which bounds what a long task can be handed. Any other section is referenced by each task that reads it. A task keeps its first image of a
section, or a merge would collect a new one after every eviction.

The earlier objection to this design was that a reader who forgets to announce itself reads zeros. So each image has a shared `Arena`, which the last release closes: such a reader
gets an exception. Closing is a handshake with every thread, so a segment that a merge has replaced still only discards its pages.

To find such readers, I ran the server tests of fixtures, reindexes, snapshots, corrupt stores and searches with a capacity of 0 and an eviction at the end of every task. None read outside a task or
used memory of an earlier one. That run has no cached frames, and reading the code showed that a scan keeps their reader across tasks; it now looks the memory up for each read.

## Measured

One node, 200 MB of segments, 8 clients with keyword searches, 6 s each, on a machine with a load of 260 to 330. The JIT compiler was still a third of the CPU time.

| cache | searches/s | CPU time for each, ms |
|---|---|---|
| 512 MB | 310, 834, 602 | 6.1, 2.4, 3.3 |
| 32 MB | 219, 232, 294, 224 | 9.4, 9.3, 9.0, 9.9 |
| 32 MB, with `MADV_POPULATE_WRITE` before each read | 300, 236 | 7.5, 10.0 |

Page faults are an eighth of the profile, but allocating a block's pages in one call gave no gain that these runs resolve, so it was not kept. A search loads 2.1 MB, because an
eviction still drops the hot blocks of a section with the others. Moving those to the next image is the next thing to try.

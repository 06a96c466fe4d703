# A tail inverts a field when it is first read

## Problem

A write cost 476 µs on both copies, against [a limit of 80](tail-latency-near-saturation.md). In a profile of two nodes with 50 shards of 50,000 listings, applying was half of the write path's threads, and inversion half of that:
22 µs into the shard's tail and 16 into the shared one, on each copy. A member's own tail is read almost only by its flush. Yet [batches of 256 documents](deferred-inversion.md) inverted it on cold caches, its arrays grew and were promoted,
and a search of one ID inverted all 27 fields.

## Options

| option | verdict |
|---|---|
| Raise the batch to the whole tail while nothing reads it | Not built. One search by routing ends that, and `production` sends one for 90 writes. |
| Serve those searches from the shared index | Not built. It needs a mask for each single shard, and does nothing for the shared tail. |
| **A log of each field's analyzed values, inverted by the first reader of that field** | Chosen. It replaces the batches, the queue of views and the eager mode, for both tails. |
| Skip the replaced documents in the flush's inversion | Not built. Older snapshots share the arrays, and it would save an estimated 2 µs. |

A refresh now creates one object for the tail's index. So a view can be read after a later one has inverted more documents. Its statistics are then those of the field minus the later documents,
and its terms are a prefix of the dictionary, because term IDs ascend with their first documents.

## Result

The host stole 30 to 46% of the machine's CPU time, and the speed of a core moved by a factor of 1.6 within a minute. So old and new always ran at the same time.

**Stores without a network.** Two JVMs on 4 cores each had 50 shards of 6,000 listings and a shared index. They applied 12 single writes and then ran 4 searches, with a search of one ID for 90 writes and a commit for 2,400.
Cells are µs of CPU time for each write on one copy, in three rounds of 60,000 writes after a warm-up. This was the first commit, before the count of distinct terms.

| | batches | lazy |
|---|---|---|
| applying and refreshing | 37, 42, 34 | 25, 23, 25 |
| searches, which now invert the shared tail | 61, 63, 53 | 72, 63, 67 |
| searches of one ID | 7.6, 8.0, 6.9 | 3.0, 2.7, 2.6 |
| flushes and commits of the shards | 9, 12, 14 | 12, 16, 18 |
| collector | 6.3, 5.9, 8.2 | 3.7, 3.9, 6.5 |
| sum | 121, 131, 115 | 116, 108, 119 |
| generating the listings, which shows the speed of the core | 7.1, 7.8, 6.5 | 7.9, 7.2, 7.7 |
| kB that applying allocates | 19 | 11 |

The net gain is 8 µs on each copy, or 16 after scaling by the speed of the cores.

**Two nodes of one cluster,** one with each build, ran `production` with 50 shards of 50,000 listings at 2,400 operations/s. The new build also had the two small changes below. No answer was wrong.

| µs for each write on one copy | batches | lazy |
|---|---|---|
| the refresh threads, in three windows of 20 s | 72, 72, 77 | 48, 45, 45 |
| the search threads | 176, 151, 156 | 227, 186, 169 |
| pauses and refinement of the collector | 25, 27, 28 | 27, 30, 21 |
| all threads but the compilers | 546, 495, 562 | 590, 544, 523 |
| in one profile: applying | 87 | 48 |
| the same: inverting for searches | 5 | 23 |

The new node was also the master, compiled more, and served more searches on the shards' own indexes. So this run shows that the work has moved and shrunk, but no gain in the total.

**A bulk load** of 300,000 listings into one node alternated three times, with 20 shards and with one. The steal decided more than the build: the old one reached 14,000 to 26,000 listings/s, and the new one 14,000 to 51,000.
Comparing only runs with similar steal, the new build had 0.84, 1.25 and 1.9 times the rate; the first two include cold processes. Without a network, a load took 24 µs instead of 30 on the writer's thread, and 18 instead of 16 on the flush threads.

## What it costs

- **The first text search of a member's own index inverts its whole tail.** For 50 shards with about 1,200 documents in each tail it took 183 ms instead of 29, and a search of one keyword 15 instead of 21. Later searches invert only the new documents.
- A search that follows writes inverts them in the fields that it reads, and two such searches wait for each other.
- The heap of a log is an estimate. It was 0.67 to 1.14 times the inverted size for vocabularies from 10 words to unique ones.

## What went wrong

- **The first estimate was 20 bytes for each token.** With only unique terms, an inversion takes about 2.4 times that. A node with 256 MB then filled its heap in a load, and refused the next search.
  Each log now counts its distinct terms in 64 bytes. The same load then left at most 203 MB after a collection; the build with batches left 255 MB and had four full collections.
- **The planner of a shared flush reads every field,** and does so under the monitor that all refreshes need. A flush now inverts its tail first, in slices between which it yields.

## Small changes

| change | effect |
|---|---|
| A search reads a copy once its pool task has refreshed it, before the data loop learns of that | In the profile of the two nodes, searches that waited for the data loop took 3.1 µs for each write instead of 6.1. |
| A list of segments knows its files with lost documents, and the report to the master uses the last tick's result | The ticks took 3.2 µs instead of 5.2 there, and 15% less on four nodes of `wide`. |
| The shared tail finds a key in an array for each slot, and applying one operation skips two chains of loads | They were 2.8 µs in the profile. Not measured afterwards. |

## Tried and not kept

- **Refreshing all searched copies together, 5 ms before the next batch of requests** (commit 8bfb8b98, removed by dbf4e68a). On alternate nodes of `wide` at 225 operations/s each, applying took 17% less time.
  But such a batch was too long for the loop's thread, so it woke a pool, and more searches waited. The nodes' totals were 575 and 529 µs with it, and 540 and 545 without. The ticks of the loops had already batched most of that work.
- **`-XX:-G1UseConcRefinement`** saved the 5 to 7 µs of the refinement threads, which is 1% of a node, and the node paused for 4.3 s instead of 3.6.

## What stands in the way

A write is not twice as cheap. These are the remaining µs on one copy of `production`, from the profile of the new node:

| part | µs | why it stays |
|---|---|---|
| finding and deleting the old version, in the shard and in the shared index | 18 | An estimated 25 dependent cache misses and one `pread`. Overlapping those of a batch needs an interface that applies to several stores at once. |
| parsing and analysis | 13 | Each copy parses with Jackson. Sending the analyzed form would double an operation. |
| appending to two tails, and the snapshots | 12 | |
| inversion for searches | 23 | The shared tail's arrays leave the caches between two searches. |
| resolving on the primary, for half of the copies | 18 | A lookup, a decompression and a merge. |
| the data loop | 65 | It has about 12 steps for each shard of a bulk, and apart from system calls no method has over about 2% of its time. Only one log and one stream for each pair of nodes would remove them. |

Flushes and merges took about 70 µs more. A node still promotes 8 to 16 MB in each young collection, about every 2,900 writes.

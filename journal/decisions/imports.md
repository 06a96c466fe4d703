# Imports and overload

## Problem

Writes were admitted by memory only. At ten times its capacity for bulk requests, a cluster queued 20 s of work, and the requests
that it served took that long. One seller's import delayed a single write by 0.4 s, which waited in three places: behind the
import in the shard's queue, behind tasks of 1 MB in the write pool, and behind up to 12 MB of unindexed operations.

## What counts as an import

The coordinator decides, because a primary cannot: 1,000 items for 100 shards are 10 for each. The threshold of 64 items leaves the
main job's bulk requests of 20 to 50 edits with the small writes.

## Isolation

| option | verdict |
|---|---|
| A priority queue on each shard, alone | Does nothing about the unindexed operations before the small write |
| A fixed window of bytes | Too small for 150 KB listings or a slow disk, and too large for a cold node |
| **A window for the node that follows the time that a part takes** | Chosen. The time for fsync and the network is subtracted, so a slow disk does not shrink it. |

The first version had a minimum of four parts of 64 KB. With a store that needs 156 µs for a document, as on a cold node, a small
write then waited 130 ms. The parts now shrink with the window, down to 16 KB.

A test found a fourth place: the import filled the shard's memory budget, and the small write got a 429. Imports now count against
small writes only up to three quarters of a budget.

Thread priorities mattered less than I expected. Two nodes on 4 cores, 16 clients importing, and 100 writes and 40 searches a second on
the same shards; 12 s each, in one warm cluster on a busy machine:

| nice of the import threads; of flushes and merges | write p99, ms | search p99, ms | bulk requests of 100 a second |
|---|---|---|---|
| 0; 0 | 83 | 38 | 87 |
| 0; 10 | 85, 96 | 35, 70 | 85, 123 |
| 3; 5 | 85 | 28 | 103 |
| 10; 10 | 85 | 31 | 78 |

With 10 and 0 on a cold cluster, write p99 was 271 ms, because the small writes waited for threads that the compiler and the merges starved.
So imports run at nice 3. A flush or merge thread that an import thread starts inherits that value.

## Overload

| option | verdict |
|---|---|
| Each primary rejects by its queue's delay, alone | A request is then rejected in parts, after it has been parsed and sent. Few are served whole. |
| The coordinator limits concurrency by latency, alone | It takes a failover or a pool of clients with large requests for overload. Those got no 429 from 0.1.0, and many clients do not retry. |
| **The primary detects it, and the coordinator then limits** | Chosen |

A queue is overloaded only above 64 requests, so a pool of clients of that size is safe, and only while the log commits. The first
version asked whether the queue moved. It rejected the backlog of a silent replica, because expired parts kept the queue moving.

## Measured

Two nodes with 1 GB, 4 shards and one replica, and bulk requests of 100 sample listings. The nodes and the client shared 4 cores of a machine
with a load of 90, so every latency is high. Open loop for 20 s, including the start of the overload; one run.

| offered | served whole, each second | p50; p99 of those, ms | served in part | rejected whole |
|---|---|---|---|---|
| 16 clients that wait, before and after | 103, 104 | 137; 401 | 0 | 0 |
| 3 times that | 92 | 126; 386 | 51 | 4,312 |
| 10 times that | 93 | 135; 394 | 156 | 18,666 |

Goodput is 89 to 90%. The p99 misses the target of 300 ms, and equals that of the 16 clients. Its cause was not isolated.

| 100 writes and 40 searches a second | write p99, ms | search p99, ms |
|---|---|---|
| alone | 45 | 56 |
| while 32 clients import into the same shards, at 71 requests a second | 145 | 75 |

On a less busy machine, write p99 was 83 to 96 ms (the table above).

Shorter targets, 80 ms for the limit and 15 ms for the window, gave no better p99 in one run. Goodput fell to about 75%, and the import beside
other requests to 43% of its capacity. The machine was twice as slow in that run, so this deserves a repetition on a quiet one.

# Short pool tasks on the thread of their event loop

**Problem.** At a real node's rate, every thread sleeps between two requests, and each wake-up finds cold caches. A shard search, the lookup of an update and the indexing on each copy
each went to a pool and back. Running searches on the loop had [saved 10 to 15%](request-path-allocation.md), but a read from the disk would have stalled the loop.

| option | verdict |
|---|---|
| Abort the task at a cache miss or after a millisecond, and repeat it in the pool | At full size most fetches miss the record cache, so most searches would run twice. It needs a check at every place that can block, and cannot repeat indexing. Not built. |
| The pool thread writes the response | It saves one wake-up of two, and bypasses Netty's pipeline and TLS. Not built. |
| Suspend the task as a continuation, and resume it in the pool | There is no public interface, and the engine's buffers belong to a thread. Not built. |
| Several threads wait on the loop's `epoll` descriptor | It needs no polling, but Netty's handler supports one waiting thread. Not built. |
| **The thread gives up the loop for the task, and a standby thread takes the loop if the task is late** | Chosen. It needs nothing from the task. |

The standby thread first checked every 10 ms, which costs a wake-up, so a loop with under 60 tasks a second uses the pools. Only one task of an iteration is detached, and none that would overtake a queued one.

## Measured

Separate processes on a quiet machine with 32 AMD EPYC vCPUs; the builds alternated three times. `production` with small shards at 1,500 operations a second, 26 s after a warm-up of a minute, without the
compiler's threads. No answer was wrong.

| | pools | detached |
|---|---|---|
| 10 data nodes, single writes: µs for each operation | 2,289; 2,231; 2,056 | 2,085; 1,972; 1,859 |
| the same: wake-ups | 20.3; 20.7; 20.6 | 14.7; 14.9; 15.0 |
| the same: search p99, ms | 12.2; 11.7; 9.0 | 10.7; 8.3; 8.7 |
| 2 data nodes, bulks of 50: µs | 325; 495; 444 | 430; 423; 409 |
| the same: write p50, ms | 6.7; 6.9; 6.4 | 8.6; 8.1; 8.0 |

That version backed off only after a takeover. It saved 10% with single writes, but nothing with bulks, whose batches take over a millisecond and then delayed the loop's other work. In one run of an overload
of bulks, goodput was 65 and 74% instead of 86 and 95%. So a task of over 1 ms now keeps the loop from detaching for 8 times as long.

With that rule, 10 nodes in one JVM on a busy machine alternated every 0.6 s for 80 s, at 1,400 operations a second. Wake-ups fell from 15.4 to 12.7 for each operation, but the loops and pools
took about 1% less CPU time, and the whole process 3% more. That is one noisy run, and the rule was not measured on a quiet machine or under overload.

It therefore stayed off at first.

## The default

The backoff reacted after the damage, and then disabled the mechanism for the short tasks that followed. Three rules replace it.

- **Prediction.** A search is detached only if its shape has averaged up to 2 ms on the node; longer shapes are those that an idle pool splits. A task of the data loop is detached only while its executor's
  mean is up to 0.5 ms, which keeps the batches of bulks in the pools.
- **A time share.** Detached tasks take at most half of the loop's time, so a node with many processors is not limited by one thread. A loop that is a third busy without them detaches none, because the hottest nodes of a large cluster get over 2,000 requests a second. A pool without an idle thread gets the task, since it needs no wake-up.
- **Up to 4 pending tasks.** They run one after the other on warm caches. A takeover, or the end of the time share, moves them to their pools.

Ten nodes in one JVM on 4 cores of their own, with 100 shards of 17,000 listings and no replica, so each search asks 10 nodes. The variants alternated in random order every 0.33 s, 30 to 35 times.
The figures are for the loops and pools, for each search; the standard error of a ratio is 0.012 to 0.016.

| | pools | one pending task | **4 pending** | and on the data loop |
|---|---|---|---|---|
| 300 searches a second: CPU time | 5,198 µs | 0.956 | **0.903** | |
| the same: wake-ups of `client` and `search` | 36.1 | 22.3 | **19.0** | |
| 250 searches and 600 single writes a second: CPU time | 7,828 µs | | 0.985 | **0.938** |

The standby threads' checks were 3.3 of those wake-ups, so their interval is now 20 ms, which was not measured by itself.

Four processes with bulks of 50 near saturation took 2.7% less CPU time with detached tasks, at [the same p99](runtime-tuning.md#g1s-pause-goal). The overload with bulks was not repeated.

The review found two faults of the first version. A detached search counted as active in the pool, but its end woke no thread, so a queued search could wait for another one to end. And the pools' statistics
omitted detached tasks.

## What gained nothing

- **Splitting a search among threads only from 5 ms instead of 1 ms:** 2,380 against 2,368 µs on the loops and search threads, alternating in one process.
- **Work for each node instead of each shard** was not built. In a profile of 20 nodes, the coordinator's steps for each of 100 shards and the acquisition of readers were together about 1% of the CPU time.
  Waiting, waking and socket calls were about half of the `client` loop's time.
- **The bulk load** has a flat profile: about 180 µs for a document on both copies, of which indexing takes 53, flushes and merges 53, the collector 27, the data loop 18 and validation 8. Halving that needs a replica that
  receives the primary's segments instead of indexing.

# Allocation and stages of a search outside the shards

**Problem.** A search allocated about 250 kB, which causes young pauses, and [the earlier profile](request-path.md) named stages to remove:
a local request that crosses the RPC layer, a source that is copied five times, and a query that each task decodes and compiles again.

**Result.** A search allocates 16 to 17% less. Its CPU time did not fall measurably.

## Method

All nodes ran in one JVM with 4 processors, under `wulan bench --profile production --listings-per-shard 300 --mix 0:1:0`: 100 shards, and queries that never repeat.
With 4 nodes a search asks 2 of them, and with 20 nodes about 10. The shards are small, so the kernel took only a third of the CPU time with 4 nodes, and a fifth with 20.
The machine had 32 cores and a load average of 100 to 330 from other work, so the processor caches were cold, and all times are high.

Two builds that ran at the same time differed by up to 10% in CPU time from one 12 s window to the next, which resolves nothing. So each change got a temporary
switch, and one process cycled through the variants in random order, 45 times for 0.4 s each. The figures are the CPU time and the allocated bytes of the loops and
the search threads, for each search. The standard error of a CPU ratio is 0.005 to 0.010.

## Each change by itself

The base is 1,976 µs and 199 kB at 700 searches a second on 4 nodes, and 5,683 µs and 380 kB at 200 on 20 nodes.

| change | kB, 4 nodes | CPU time | kB, 20 nodes | CPU time | kept |
|---|---|---|---|---|---|
| `SmallQueryResult`: a result of up to 32 KiB is a part of its response, without a buffer of its own at each end | -17 | -0.8% | -45 | -1.6% | yes |
| A cached record is read into a buffer of its thread | -13 | -0.8% | -22 | -0.5% | yes |
| `TargetCache`, and shared lists of each shard's nodes | -12 | -0.5% | -13 | -0.6% | yes |
| A local request calls its handler directly (commit 6d72af3e) | 0 | +0.2% | +2 | +0.6% | no |
| No timer for hedging, as a bound for a shared one | +1 | +0.8% | +3 | -0.2% | no |
| Every task runs on the event loop, without any safeguard | +4 | **-10%** | +1 | **-15%** | no |

Only the last CPU figure of each column is outside the noise.

These changes had no switch:

- The tasks of a split search share one decoded request and its compiled queries (`NodeSearcher.prepareSearch`). A search is split only on an idle pool, and this was not measured by itself.
- Compiling a query creates no streams for the usual cases, and no sets for synonyms at their default capacity. Together with the previous point, that took a search on 4 nodes from 227, 228 and 236 kB
  to 210, 210 and 217, in two builds that ran at the same time.
- The local request is sent last, so that the others are on the network while its readers are acquired. That concerns only latency, and was not measured.

## All changes together

Two builds at the same time, in three windows. The bytes include every thread of the process. No answer was wrong.

| | before | after |
|---|---|---|
| 4 nodes, 350 searches a second: kB | 256, 253, 260 | 210, 210, 217 |
| the same: µs on the loops and search threads | 2,628, 2,491, 2,481 | 2,485, 2,442, 2,420 |
| 20 nodes, 100 searches a second: kB | 552, 537, 521 | 457, 452, 444 |
| the same: µs | 7,740, 7,011, 6,639 | 7,891, 7,430, 6,845 |

## Wrong guesses

- **Copies and the RPC layer cost time.** All of `Rpc`, the local network and their timers were 1.7% of the path's samples on 4 nodes, remote calls included. A copy of 400 bytes is cheap beside the cache miss that precedes it.
- **The first task can compile under a lock.** The other tasks would then block their pool threads for as long as a slow pattern compiles, and would never become long searches, because they use no CPU time.
  A split search now compiles in one task before it splits.
- **A compiled query is thread-safe,** as the compiler's comment suggested. `SharedFuzzyQuery` had a plain field for its automata. And tasks cannot share a compiler, because each would count its aggregations' patterns
  toward one limit, so that a refusal would depend on the split.

## Work for each node instead of each shard

With 4 nodes of 50 shards and writes in between, acquiring readers was 203 of a search's 2,380 µs: for each shard, a chain of 8 objects from the map of stores to a reference count that the refresh threads also write.
A snapshot of the shared index already has each member's latest snapshot, because a store updates the shared index first, and leaves it before it is closed. So a search now takes all readers from there.
It still visits the stores every 250 ms, which keeps them preloaded, and ends the searches of a failed store that is not yet closed. Each copy's readability is checked before and after, as before.

In profiles of separate runs, the acquisition with the submission of the task fell from 203 to 121 µs.

Searches by score no longer choose their copies by a hash of the query, which only nodes of 0.2.0 had needed. On 4 nodes, half of them had avoided the local node for that.

Alternating in one process, 50 times on a busy machine, the first change gave 0.994 of the CPU time of the loops and pools, and both gave 0.980. The standard errors of 0.024 and 0.029 resolve neither.

On 403 nodes with 20 state versions a second, rebuilding each index's list of copies took 12% of the search loop. `CopyDirectory` now rebuilds only the shards whose routing or nodes have changed. That was not measured again.

## What is left

Ten nodes in one JVM on 4 cores served 300 searches a second on 100 shards of 17,000 listings, at a fan-out of 10. These are separate runs, before and after [detached tasks](detached-tasks.md), the
[hit cache](hit-cache.md) and the section above, and the second also has a faster kernel and generated codecs.

| for each search, on the search loop and its pool | before | after |
|---|---|---|
| CPU µs | 4,928 | 4,381 |
| allocated kB | 398 | 365 |
| wake-ups | 35.0 | 15.0 |
| packets between nodes, on loopback | not counted | 16.8 |

| share of that CPU time afterwards | |
|---|---|
| execution in the kernel | 27% |
| socket calls, polling and sleeping | 25% |
| fetch | 9% |
| decoding and compiling the query | 8% |
| coordination | 7% |
| HTTP, parsing and rendering | 6% |
| codecs of requests and results | 4% |
| acquiring readers | 3% |

A node request still costs about 290 µs outside the kernel, and no Java method has over 3% of it. The code cache and the heap are already on huge pages. So the next large gain is a lower fan-out, not a cheaper request.

On 4 nodes, the kernel allocates half of the remaining bytes. The other half has no item above 12 kB, which is the sources of the fetched hits.

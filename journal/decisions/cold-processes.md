# Cold processes and the collector

## Problem

A new JVM serves a fraction of its load until its compiler has run for about a minute. In release 0.1.0, a rolling restart at
half of the capacity refused a third of all reads.

## Method

`bin/bench-availability`, with a whole cluster on 4 or 6 cores of one 8-core virtual machine and the generator on the others. Each
table compares runs on one machine. Almost all are single runs, and two runs of the same case differed by a factor of two, so only
large differences count. The coordinators' slow start, which raises a new process's share of searches over 30 s, is on in every run. Its
own gain was not measured.

## Rolling restart

Three data nodes behind HAProxy, `unique` at 2,500 operations/s. The figures cover the time from the first SIGTERM.

| | refused requests | highest p99 of a second, search / write | start until green |
|---|---|---|---|
| slow start alone | 1,517 | 4.6 / 2.8 s | 9 to 10 s |
| **with a warm-up of 20 s** | 0 | 0.43 / 0.75 s | 26 to 27 s |

On another machine at 1,500 operations/s, the refusals were 109 and 0, and the highest search p99 was 2.9 and 0.32 s.

A slow start cannot protect what a cold node must do at once: it coordinates a third of all requests, and writes wait for its replicas.

## Restart of all nodes

Two data nodes, killed together under load. Times are from the start until the p99 stays under about 250 ms.

| | 160,000 listings, 4 cores | 2.7 million listings, 6 cores |
|---|---|---|
| no warm-up | 22 s, and over 45 s | about 45 s |
| AOT cache with method profiles | about 28 s | |
| warm-up of 20 s | about 50 s | 60 to 80 s |

Here the warm-up loses: nothing is served during it, and the compiler still has much to do when the real segments and the backlog of
requests arrive. It is the default all the same, because rolling restarts are far more frequent, and `--warm-up 0` turns it off.
A node could skip it when its shards have no primary, but it learns that only by joining. That is the next thing to try: join at once,
stay out of the in-sync sets while warming up, and stop as soon as a shard needs the node.

## The AOT cache

Rejected. Its gain is within the spread of the runs without it, since it saves profiling but no compilation. And on JDK 25.0.3, a cache that
is trained with `--add-modules=jdk.incubator.vector`, which the search kernel needs, has no linked classes. The run above was without that module.

## The collector

Two nodes with 7 GB heaps and 2.7 million listings each, `production` at 3,000 operations/s for 100 s from a cold start.

| | CPU ms an operation, with compilation | highest p99 of a second in the last 30 s, search / write | pauses, median and longest |
|---|---|---|---|
| G1 | 1.21 | 42 / 77 ms | 16 and 256 ms |
| ZGC | 1.21 | 18 / 57 ms | not logged |
| generational Shenandoah | 1.80 | 59 / 64 ms | 0.1 and 611 ms |

Shenandoah ran first, directly after the load, so its figures are not comparable. In the rolling restart it used 10% more CPU time than G1, with
a longest pause of 4.5 ms against 380 ms, and the p99 was no better. G1's 1.9 s pause in 0.1.0 came from caches that are now outside the heap; the
longest here was 0.55 s (1.07 s on an overloaded shared machine), and no run evicted a node. So G1 stays the default for now. ZGC is the candidate to replace it, but one run
at low load does not show its cost near saturation, or with the small heaps of many nodes on one machine.

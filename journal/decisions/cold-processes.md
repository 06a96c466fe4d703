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

## Release 0.4.0: less work for the compiler

### Problem

On 403 nodes, the warm-up did an eighth of the compilation, dirtied 1.5 GB and failed on its ports. I assumed that a better warm-up was the answer. Sampling the CPU time
of each thread showed otherwise: with 3 processors the JVM has one C2 thread, and it was busy for 80 s. Until it reaches a method, that method runs with profiling, at about twice the cost.
No warm-up that is shorter than that can help much, so the 80 s had to shrink.

### Method

One node on 3 cores of a shared Intel Xeon restarts on 12 shards of 30,000 listings, and gets 1,500 operations/s of `production` as soon as it is ready. Warm, that takes 0.8 cores.
The cells are the highest search p99 of a second, in ms, and the failed operations. Each row is one run. The first row of a series also has a cold generator, which the rows marked * had.

| variant | ready after | 0-5 s | 5-10 s | 10-15 s | 15-20 s | failures | cores of searches and coordination, 15-20 s |
|---|---|---|---|---|---|---|---|
| defaults, no warm-up* | 4.8 s | 5,276 | 2,343 | 317 | 181 | 2,713 | 1.41 |
| the same again* | 5.2 s | 4,588 | 1,163 | 247 | 88 | 2,116 | 1.36 |
| without the Vector API | 4.9 s | 4,522 | 610 | 173 | 113 | 2,414 | not recorded |
| AOT cache with method profiles, without the Vector API | 3.0 s | 8,454 | 4,915 | 158 | 159 | 3,283 | 1.14 |
| C1 only | 4.3 s | 2,048 | 74 | 57 | 148 | 0 | 1.67, for ever |
| `Tier3DelayOn=1` | 4.7 s | 3,949 | 489 | 226 | 159 | 1,976 | 1.31 |
| `Tier4LoadFeedback=1000` | 5.1 s | 4,260 | 799 | 586 | 150 | 2,496 | 1.34 |
| 4 compiler threads | 5.2 s | 4,751 | 745 | 424 | 221 | 2,326 | 0.86, and C2 takes the rest |
| **less inlining: 120, 800, 9*** | 4.9 s | 4,080 | 514 | 90 | 36 | 1,742 | 0.81 |
| still less: 60, 400, 6 | 4.1 s | 3,211 | 117 | 28 | 243 | 1,073 | 0.77 |
| warm-up of 8 s, which served 289 operations | 12.0 s | 1,573 | 101 | 190 | 104 | 789 | 1.17 |
| warm-up of 20 s, which served 10,537 | 24.3 s | 614 | 84 | 65 | 55 | 81 | 1.11 |
| **warm-up of 8 s and less inlining** | 11.1 s | 1,507 | 51 | 29 | 64 | 574 | 0.71 |

The three numbers are `FreqInlineSize`, `InlineSmallCode` and `MaxInlineLevel`. The two chosen changes fix different phases: the warm-up the first 10 s, which go to class loading, the interpreter and C1, and less inlining the minute after.

| inlining | CPU time of C2 in 110 s | warm cores of searches; of coordination, in the last 20 s |
|---|---|---|
| defaults | 70 s | 0.33 to 0.42; 0.18 to 0.24 |
| **120, 800, 9** | 26 s | 0.40 to 0.43; 0.23 to 0.24 |
| 60, 400, 6 | 15 s | 0.36 to 0.43; 0.21 to 0.25 |

The host's speed moved by more than these differences, and the third row was 0.44 to 0.47 for most of its run. [An earlier pair](runtime-tuning.md) put the cost of less inlining at 3%, and rejected it for that.
`InlineSmallCode=800` alone left 54 s of C2 time, against 32 s with all three and over 78 s with none, in three processes that ran at the same time.

### The AOT cache, again

It was trained on 70 s of the same traffic, which is its best case. It starts 1.8 s sooner and is then worse: the profiles make C1 and C2 compile everything at once, while requests are interpreted.
With `--add-modules=jdk.incubator.vector` it has no linked classes, and it is tied to one build of the JDK and of the jars, so an upgrade, the usual reason for a restart, would not have one.

### Less code on the hot paths

A profile of the first 9 s after a warm-up was flat. The largest item was the Vector API before C2 has compiled it, at 9% of the samples. I removed nothing.

### The warm-up

- **Bytes.** Each sync of the WAL made Linux charge its folio again. The temporary nodes now do not sync their logs, and have WAL segments of 1 MiB. A start with a warm-up of 10 s dirtied 52 MB, including the real node's 32 MB of WAL.
- **Ports.** Netty's in-process channels need their own kind of event loop, which would warm up other code. Unix domain sockets share the epoll stream code with TCP.
- **A wrong first version** loaded 3 shards of 1,200 listings twice. That took 12 of its CPU seconds, 2 of them to train compression dictionaries in native code, and left time for 289 operations.
  It now loads one large shard, and sends requests to a tiny index of six shards meanwhile.

### One-time work of a copy

A restarted node loaded its segments into the block cache only at the first search, beside the searches that needed them: 0.4 CPU s for 360,000 listings. It now does so when the store opens.
Only stores with a learned order do that, because an archive would otherwise fill the cache first.

A reindex's destination takes its order from the node's other indices. Sending the source's order with the job would be exact also on nodes that hold neither the source nor a similar index. It needs a new field in the
index metadata and a report from the source's copies, and was not built. A wrong guess costs what no guess costs: one rewrite.

### Result

[Another entry](../measurements/availability-before-0.4.0-was-frozen.md#cold-nodes-and-restarts) has the comparison with release 0.3.0. A restart is 9 s shorter, and refuses under half as much after a crash of all nodes.
The first searches after a bulk load barely improved, and I did not profile that case at its size. In a smaller run, flushes and merges took 2 of 7 cores during the first 5 s of searches, and a first index has no order to inherit.
On a saturated machine the warm-up of 10 s served only 517 operations, so it should perhaps end by a count instead.

### The demo on 2 cores

Its search p99 was 3.0 to 4.9 s, and 5 to 46 of 437 operations failed around the kill. All errors were requests that were in flight on the killed node, so their number follows that node's backlog.
The demo searched directly after its load, at the full rate. The first searches then started the flush of every tail (0.35 cores for 8 s), beside class loading and the generator's own C2 (0.1 cores).
It now flushes as part of the load, compiles the generator with C1 only, and raises its rate in steps, which takes 6 to 7 s instead of a fixed 3 s. Two runs had a p99 of 0.2 and 0.7 s, and 3 and 8 errors.
The three changes were not measured apart, and the last one moves the cold seconds out of the measurement instead of shortening them.

## The vector kernels, and compiler options on one core a node

### The Vector API

The profile of the first 9 s above came from shards of 30,000 listings. In the first searches of 60,000 a shard after a load, `VectorKernels` had 57% of the search threads' samples: until C2 has compiled a kernel, it allocates every vector.
The warm-up's segments are too small to make those loops hot. `KernelTrainer` now calls each kernel until it stops allocating, which takes 1.2 CPU s and 1.5 s of the compilers while the warm-up loads classes.
In the same profile, the Vector API fell from 828 of 4,149 samples to 3 of 3,028. A lower `CompileThresholdScaling` for that class saved 0.3 s of the training, and was not kept.
Starting with the scalar kernels and switching later was not built, because every caller would be compiled with both.

### Options

Four data nodes on 4 cores restart with 60 copies of 850 listings each, and get 1,000 operations/s of `wide` once they are green. Warm, that takes about 0.4 cores a node.
Six such clusters ran at a time on a 32-core machine. Three rounds are left out, because the host took 3 to 14% of the CPU time and every variant refused 2,800 to 7,400 operations.
A cell has the highest p99 of a second in ms, and the failed operations. Each row is one run, before the kernel trainer.

| variant | warm-up; its operations | C2 seconds of a node at the end | 0-10 s | 10-20 s | 20-30 s | cores a node, 30-40 s |
|---|---|---|---|---|---|---|
| defaults (120, 800, 9) | 40 s; 3,487 | 22.8 | 2,032; 796 | 643; 99 | 133; 0 | 0.45 |
| `Tier3DelayOn=1` | 40 s; 3,965 | 23.1 | 2,359; 663 | 725; 0 | 252; 0 | 0.45 |
| `CompileThresholdScaling=0.25` | 40 s; 3,435 | 27.9 | 2,703; 1,774 | 881; 117 | 1,114; 0 | 0.45 |
| three times the thresholds of C2 | 40 s; 4,758 | 20.4 | 2,277; 706 | 457; 11 | 205; 0 | 0.54 |
| C2 at nice 10 after the warm-up | 40 s; 3,910 | 23.0 | 2,408; 952 | 1,655; 115 | 459; 0 | 0.46 |
| no branch profiles | 40 s; 4,406 | 25.2 | 2,490; 655 | 700; 47 | 100; 0 | 0.44 |
| inlining 60, 400, 6 | 40 s; 3,580 | 16.4 | 1,614; 578 | 281; 0 | 63; 0 | 0.48 |
| the same with `Tier3DelayOn=1` | 40 s; 3,847 | 15.3 | 1,638; 193 | 91; 0 | 42; 0 | 0.45 |
| the same | 10 s; 810 | 13.3 | 2,720; 863 | 311; 0 | 54; 0 | 0.44 |
| C1 only | 40 s; 19,072 | 0 | 524; 0 | 35; 0 | 39; 0 | 0.64 |
| C1 only | 10 s; 894 | 0 | 1,458; 156 | 42; 0 | 67; 0 | 0.63 |

The cost of a cold node is the code that C1 compiles with profiling: without it, the warm-up serves five times as much. No option avoids that phase and still reaches C2.
Less inlining shortens it by about 10 s. It stays an option, because its warm cost on full shards is unmeasured and the main job runs warm.

A warm-up of 10 s on one core ends before a method that runs once a request leaves the interpreter. So it now ends after 3,000 operations, or 30 s.
It still has no file copy.

# JVM options, codecs and the event loop

**Problem.** Once the tail segment and the array search were in, a CPU profile of `market` at 5,000
operations/s was flat: the data loop 40%, searches 20%, the JIT compiler 16%, indexing 9%, fsync 6%,
flushes 5%. Inside the data loop, the only items above 3% were the record codec (9% of the node) and
system calls (11%). CPU time for each operation fell from 1.6 ms at 2,500 operations/s to 0.7 ms at
7,000, which points at a fixed cost for each wake-up: cold caches on virtual machines.

**Method.** Virtual machines differed by up to 2x from each other and from minute to minute, so runs on
two machines, or one after the other, could not resolve 5%. Each pair below ran *at the same time* on
one 8-core machine: two 3-node clusters, `market` at 2,000 operations/s each, 75 s of warm-up, then the
CPU time of all threads but the compilers' over 20 s. One pair each, so differences under about 3% mean
nothing.

| change | cores before | after | kept |
|---|---|---|---|
| one composed method handle for each record, in place of a loop over boxed components | 1.98 (data loop 1.09) | 2.00 (1.04) | yes; 5% of the data loop, and nothing measurable in all |
| transparent huge pages | 2.01 | 1.86 | yes |
| compact object headers | 1.87 | 1.77 | yes |
| ParallelGC in place of G1 | 2.14 | 2.03 | no: a full collection of a large heap outlasts the 1.5 s failure detector |
| less inlining | 2.16 | 2.22 | no, though compilation fell from 192 to 127 CPU seconds |
| C1 only | 2.05 | 3.09 | no, though compilation fell to 9 s |
| compiler threads at the lowest priority | 1.87 | 1.84 | no: write p99 rose from 52 to 211 ms |
| data loop polls every 1 ms | 1.84 | 1.75 | no |
| data loop polls every 2 ms | 1.76 (`wide`: 2.01) | 1.65 (1.77) | under CPU pressure; see below |

**Wrong guesses.** I expected the codec's 9% to vanish; most of it was cache misses on the objects, not
dispatch. I expected polling at an interval to halve the data loop's time; it saved 15 to 18% of it,
because writes were already paced and most of the cost is for each request.

**What is left.** Each node spends about 55 CPU seconds in C2 during its first two minutes. That, and not
steady-state cost, decides how a cold node behaves, and it is why every benchmark here warms up for
minutes. A first comparison with a 60 s warm-up put OpenSearch at 150 operations/s with all cores busy
compiling; that figure was thrown away.

## Collector pauses

The table above counts CPU time, and so I missed that pauses set the p99. With only `-Xmx`, G1 kept a 430 MB
heap. A search that needs ten nodes met some node's pause about one time in five.

Each row is one 8-core machine of a 40-node cluster at 8,500 operations/s, for about 100 s. The last five
ran at the same time, on machines of different speed, so their CPU times cannot be compared within 10%.

| 2 GB heap | pauses on the machine's 8 nodes | mean pause |
|---|---|---|
| G1, `-Xmx` only (five machines) | 297 to 538 | 37 to 117 ms |
| G1, `-Xms` too | 31 | 69 ms |
| the same, 15 ms pause goal and early tenuring | 356 | 37 ms |
| generational Shenandoah | 71 | 0.15 ms |
| Shenandoah | 67 | 0.6 ms |
| ZGC | not logged | |

The launcher now passes `-Xms`. A pause goal made things worse: the survivors are tails and cached postings, which
must be copied whenever the collection comes. Shenandoah's control threads woke every millisecond and took 0.3 cores
on an idle machine; a 25 ms interval removes that.

G1 stays the default, and `docs/guide/operations.md` gives the Shenandoah options for wide fan-out. On four nodes near
saturation, Shenandoah had the lower p99 on one machine and did not hold 10,000 operations/s on another, where G1
had. That second run coincided with a slowdown of its host, so it decides nothing. Some JDK builds also lack it.

## ZGC

`production` with small shards and 3 GB heaps, on separate cores of one quiet machine at the same time. The collectors changed cores between runs.

| | G1 | ZGC | generational Shenandoah | Shenandoah |
|---|---|---|---|---|
| 2 nodes at 1,500 operations/s, six runs: mean µs for an operation | 421 | 438 | | |
| the same: write p99, ms | 20 to 40 | 15 to 23 | | |
| the same: search p99.9, ms | 23 to 200 | 13 to 18 | | |
| the same: longest pause, with the load, ms | 85 to 298 | under 0.1 | | |
| 4 nodes at 3,200/s, saturated, three runs: µs | 1,093; 1,239; 1,363 | 1,215; 1,419; 1,449 | 1,068; 1,349; 1,368 | 1,074; 1,397; 1,328 |
| the same: search p50, ms | 16 to 33 | 15 to 40 | 75 to 96 | 56 to 104 |
| the same: search p99, ms | 221 to 244 | 135 to 239 | 266 to 303 | 287 to 340 |

ZGC replaces Shenandoah as the documented option. G1 stays the default, because ZGC costs 6 to 15% more at saturation, and because it has no compressed references, while the
memory limits and their tests assume G1's heap use.

## G1's pause goal

I believed that pauses limit the highest rate within the bound. They do not. Three clusters of 4 data nodes with 4 GB heaps ran `production` on 3 million listings at the same time, each on 6 cores of
a quiet AMD EPYC machine, and changed cores between three passes of 24 s steps. The first pass was still compiling. The cells are the higher of the two p99s in ms, for each pass.

| operations a second | G1's defaults | goal 20 ms, tenuring 2, young generation from 1% | ZGC |
|---|---|---|---|
| 4,545 | 97; 74; 63 | 225; 42; 36 | 557; 41; 38 |
| 5,519 | 90; 124; 71 | 117; 72; 71 | 231; 97; 53 |
| 6,494 | 158; 289; 81 | 381; 293; 100 | 344; 328; 203 |
| 7,468 | 270; 389; 140 | 379; 479; 150 | 348; 358; 176 |
| CPU ms an operation at 5,519 | 0.84; 0.83; 0.80 | 0.84; 0.83; 0.79 | 0.92; 0.87; 0.82 |
| pauses in a step at 5,519; their median | 13 to 19; 43 to 49 ms | 118 to 181; 16 ms | |

Near saturation, requests wait for processors, and the cheapest collector wins. A goal that G1 cannot meet, because its threads wait for cores too, shrinks the young generation to its minimum:
at 7,468 the second variant paused up to 500 times in a step. Below saturation, short pauses halve the p99, and a wide fan-out meets them more often.

So nodes now have a goal of 30 ms and a tenuring threshold of 2, but keep the young generation's minimum of 5%, which bounds the frequency of pauses. With a threshold of 15, a pause had copied
the same 17 MB of startup data again and again. Two single nodes at 2,000 operations a second, side by side on 2 cores each for 60 s:

| | pauses | median | longest | µs an operation; of the collector |
|---|---|---|---|---|
| G1's defaults | 6 | 60 ms | 158 ms | 475; 7 |
| goal 30 ms, tenuring 2 | 32 | 24 ms | 63 ms | 498; 12 |

The cores differ by about as much as these CPU times. The three-cluster method above then compared the chosen setting near saturation, with 30 s steps, on a later and faster commit:

| operations a second | G1's defaults | goal 30 ms, tenuring 2 | the same, without [detached tasks](detached-tasks.md) |
|---|---|---|---|
| 5,966 | 99; 109; 125 | 102; 89; 60 | 76; 68; 63 |
| 6,989 | 144; 93; 75 | 57; 64; 80 | 82; 110; 81 |
| 8,011 | 225; 134; 434 | 426; 117; 257 | 184; 317; 430 |
| mean CPU ms an operation | 0.637 | 0.660 | 0.678 |
| median pause of a step, ms | 32 to 57 | 19 to 27 | 21 to 29 |

It held the bound in 5 of the 6 lower steps against 3, for 3.5% more CPU time, and no answer was wrong. It costs a bulk load more, where the collector took 28 µs a listing against 15 in release 0.3.0, because the tails are copied more often.

## Polling under CPU pressure

A fixed poll interval delays every hop of an idle cluster, so it had been a switch. I considered turning it on
with write pacing, but that would slow a scroll fivefold during steady writes. The interval now follows the share
of time that the loop's thread waits in the kernel's run queue, from 0 at 4% to 3 ms at 16%. Where it engages, the
thread was already waiting about that long. On the 40-node cluster at 8,500 operations/s, a machine's data loops
were scheduled 5,000 to 6,400 times a second with it, and 4,400 to 13,300 times without. A direct comparison on a busy
machine was lost in compilation and noise, so its own gain is known only from the fixed interval above.

# Served requests wait for many seconds under a lasting shortage of CPU time

**Found by** a comparison with 0.4.0 under overload, after a tester had seen latencies of 17 s. Two clusters of four nodes ran at the same time on 4 cores each, on a host that was so busy that both refused 4,000 operations/s.
In three steps of 20 s at 24,000, 0.4.0 served searches with p99s of 3.1, 1.7 and 2.0 s, and 14840336 with 9.9, 7.5 and 3.2 s. Another index had 2.3, 5.5 and 4.0 s against 7.1, 5.8 and 6.1 s. So that run says nothing about three times the capacity of a quiet machine.

**How it shows.** Four clusters served 2,000 operations/s of `production-small` on 4 cores each for a minute, and were then confined to one core. All refused most searches. The cells are ranges over five windows of 5 s, in one run.

| build | search p50, s | search p99, s | write p50, s |
|---|---|---|---|
| 0.4.0 | 1.1 to 1.8 | 3.0 to 7.3 | 0.7 to 0.9 |
| fd332684, before the speed work | 2.7 to 7.3 | 6.2 to 15 | 1.2 to 2.8 |
| 14840336 | 7.4 to 21 | 12 to 29 | 5.1 to 6.9 |
| the same with the first attempt below | 4.9 to 16 | 12 to 20 | 3.4 to 7.4 |

**Cause, in part.** A [slowdown](../../decisions/slowdowns-and-surges.md) lifts the limit to a fixed number of items. At a low throughput those are many seconds of work, and a request that has started cannot be refused. The queue model shows 10.6 s.
The waits for a core are also left out of the reported delay. The step from 0.4.0 to fd332684 has another cause, which is unknown.

**Tried, and not kept.**

| attempt | result |
|---|---|
| Learn no latency baseline during a slowdown, and report a loop's whole lag once its own work exceeds 10 ms. | The last row above. |
| Bound the lifted limit by 1, 1.5 or 2 s of the recent throughput. | 6.2, 6.5 and 7.2 s in the model, against the test's 3 s. With 1 s, a short slowdown of bulks was refused. It did not run on real processes. |

**Fix.** A slowed flow runs as many requests as it has completed in the last 0.7 s, plus 16. The others wait at the coordinator, where they can still be refused. The count starts with the slowdown, so it does not remember the former throughput.
The earlier attempt used the throughput of the last rounds of 50 ms. At 25 responses a second that is mostly noise, and each of its peaks admits requests for good; this is the probable reason that it failed.

| work, s; further requests | severe slowdown, of 7 other seeds of the model | short slowdowns |
|---|---|---|
| no bound | all over 3 s | one seed refuses bulks |
| 0.7; 8 | not run | the test's own seed refuses 131 bulks |
| 0.7; 24 | all over 3 s | as without a bound |
| 1; 16 | 2 over 3 s | as without a bound |
| **0.7; 16** | none of 5 over 3 s | the same seed refuses 48 bulks |

**A wrong conclusion of the first comparison.** Release 0.4.0 is not immune. Clusters of four nodes ran side by side, each confined to one core.

| operations/s; host | search p50 in windows of 5 s: 0.4.0 | before the fix | after it |
|---|---|---|---|
| 2,000; quiet | 0.1 to 0.3 s | 0.2 to 2.0 s | not run |
| 3,500; a third stolen | 13 to 29 s | 25 to 36 s | 25 to 30 s |
| 1,500; over a third stolen, and a starved generator | 16 to 41 s | 18 to 47 s | 18 to 42 s |

In the last two rows the HTTP loop cannot refuse as fast as requests arrive. In a probe of that state, `GET /` took 2 to 16 s, and up to 1,200 of a node's 2,048 connections had unread requests. No rule of admission reaches that queue.
Nice 5 for the pools and the compiler gave the loop a tenth more time, and no shorter waits. That case stays a known issue.

With the fix, two nodes on one core, of which a quarter was stolen, served 1,200 operations/s with a search p50 of 3.0 s in the first 5 s, and of 0.07 to 1.0 s in the next 35 s.

**Cost.** The ordinary path is unchanged. A request of a slowed flow can wait at its coordinator instead of a data node.

**Test.** `AdmissionControllerTest.refusesEarlyInASevereSlowdownAtALowRate` had a longest wait of 10.6 s, and now has under 3 s.

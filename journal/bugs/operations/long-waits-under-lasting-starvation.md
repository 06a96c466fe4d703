# Served requests wait for many seconds under a lasting shortage of CPU time (open)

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

The tolerance of slowdowns stays, because without it one second of background work causes 429s far below the capacity. The next attempt should combine the bound of 1.5 s with an earlier end of the slowdown.

**Test.** `AdmissionControllerTest.refusesEarlyInASevereSlowdownAtALowRate` is expected to fail.

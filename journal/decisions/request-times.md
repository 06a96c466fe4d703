# Request times replace the request for a commit point

## Problem

A primary may execute a retry only if it has forgotten no operation of that request. In 0.3.0 the coordinator proved that with a commit point from before its first attempt, and
asked for one if it had none from the last 10 s. With 400 coordinators and 12,000 shards, a coordinator writes to a shard every 80 s, so at least 72% of the writes at the peak
took an extra round trip. Four nodes never show that.

## Options

These were decided by reasoning, apart from the figures under Gain.

| option | verdict |
|---|---|
| Keep commit points for ever, and the evicted IDs for hours | Each of the 4.8 million pairs still asks once, and again after each restart. |
| Compare two monotonic clocks, as 0.2.0 did | A suspended machine applies a retry twice. The order of writes must need no clock. |
| A counter for each coordinator, and the highest evicted one for each | No clock at all. But each copy stores and sends a map of all processes, and needs a second bound for when that overflows. |
| A time in the high bits of the request ID | 32 random bits in each second collide about once in 3 hours on a shard with 1,000 requests/s. |
| A time with each operation, and the highest forgotten one | Chosen. One number describes everything that a copy has forgotten. |

## Design

Each operation stores the time that its coordinator gave the request. A retry is executed only if its time is above that of every forgotten operation. An operation of the request
has exactly that time, so **the rule is safe for any clocks**: it only compares numbers that the log holds. Clocks decide how often a retry can be verified.

| difficulty | solution | counterexample in `RequestTimeTest` |
|---|---|---|
| Times are not ordered in the log. | The table keeps the running maximum, and not the last value. | `refusesTheRetryOfAForgottenRequestWhateverTheOtherClocksShow` |
| A restarted copy lacks the released operations. | Each WAL checkpoint stores the maximum of the released operations. A truncation or a corrupt range after it voids it. | `restartedCopiesKnowTheRequestTimesOfReleasedOperations` |
| A copy that has recovered from a store has no operations. | It accepts a session only with the primary's request table. | `copyThatHasRecoveredFromAStoreRecognizesAnEarlierRequest` |
| After a restore, no copy knows the earlier times. | A retry also names its first term, before which it has no operation. | `executesARetryWithAnEarlyTimeIfItsFirstTermBeganAfterEveryForgottenRequest` |
| One wall clock that is a day ahead would make all other retries unverifiable for a day. | Each response has the shard's maximum, and the coordinator's `RequestClock` adopts it. | `RetryScenarioTest.lostWriteIsRetriedAfterTheTableHasForgottenOtherRequests` |

The table travels in the probe that starts a session, on the copy's request. So it needs no timeout or retry of its own, and no copy is in sync without it.
That ends the unknown outcomes of a primary that fails just after its successor has recovered.

The first version stored the maximum of the whole log in a checkpoint. When 11 of 100 seeds of `AliasFaultScenarioTest` had an unknown outcome, I blamed that, and tightened it. That was a wrong guess:
the same seeds failed, because the simulator's WAL of 64 KB had really released later operations, which a commit point could not have survived either. With a larger WAL, 150 seeds have no unknown outcome.
The tighter bound stays, because the first checkpoint of a young WAL can be recent.

A request with more operations than the table holds can never be verified, in 0.3.0 either. A hand-over now waits for such a request, and meanwhile runs one request at a time,
because interleaved imports would postpone it for ever (`RetryScenarioTest.handOverDuringLargeImportsLeavesNoUnknownOutcome`). The first version tried the hand-over only at each tick of 100 ms. Its pause then
often began inside a request, and cost 3 s until the next try; the test passed by luck until another change moved its timing. The hand-over is now also tried after each batch.

## Gain

`WriteMessageCountTest` counts every message of a write with one replica, from a node without the shard: 6 with the request for a commit point, and 4 without it.

On real processes, a temporary switch alternated the two protocols every second. Four data nodes ran `wulan bench --profile wide --listings-per-shard 200 --mix 1:0:0 --rate 400`, on a
32-core machine at a load of over 200. Each cell has three runs of 60 s. CPU time omits the compiler and the collector, and its standard error is about 20 µs, apart from 160 for the marked value.

| for each write | always asks for a commit point | request time |
|---|---|---|
| TCP segments between nodes | 6.70, 6.58, 6.77 | 4.71, 4.76, 4.73 |
| CPU µs | 2,189, 2,151, 2,123 | 1,913 (noisy), 2,043, 1,989 |
| wake-ups | 14.5, 14.6, 15.0 | 13.9, 14.2, 14.4 |

That is 5 to 6% of a write's CPU time, where a quarter of the requests were local. Release 0.3.0 asks that often only in a large cluster. An earlier run with 8 nodes at 1,200 writes/s, at a load of 340,
saved 0.55 to 0.8 segments and resolved no gain in CPU time: the saturated loops already sent several messages in one packet.

One shard of 11,000 or more documents was moved in a loop for 25 s under three writers, in one run each:

| requests | with an unknown outcome in 0.3.0 | now |
|---|---|---|
| one document | not run | 0 of 3,423, in 57 moves |
| one document with `refresh=wait_for` | not run | 0 of 333, in 110 moves |
| 3,000 documents | not run | 0 of 134, in 18 moves |
| 30,000 documents | 3 of 12, in 13 moves | 0 of 17, in 9 moves |

A cluster of 0.3.0 with three masters and three data nodes was upgraded node by node under the history checker, with a kill before the finalization and two after it. It had no violation in 57,942 requests.

## Cost

- About 8 bytes for each operation in the WAL, on the wire and in the request table.
- A session after a recovery takes one more round trip, with up to about 2 MB.
- A coordinator whose wall clock is over 60 s behind the others can get an unknown outcome for a write that is lost before its first response from any primary.
- Primaries of 0.3.0 know only commit points. So until the upgrade is finalized, every write asks for one; the cache is deleted. That path, and the hand-over's wait for older commit
  points, can go when format version 3 is no longer sent.

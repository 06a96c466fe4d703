# Congested hosts

**Problem.** On [403 nodes](scale.md#the-second-run), machines that lost half of their CPU time to other tenants also dropped packets. Their nodes were evicted 145 times in 21 minutes, and set the p99 of the cluster.

**Model.** The simulator got hosts with several nodes. One host of twelve, with four nodes, takes 1 ms a task and up to 40 ms to wake a thread. Each of its packets is lost with some probability, and TCP's retransmission timeout doubles from 200 ms.
The cluster has 288 shards and 300 writes a second. The figures are for 90 s, with two seeds before and one after.

| loss | evictions before | after | longest write of the last 10 s before, in ms | after | all four nodes marked before | after |
|---|---|---|---|---|---|---|
| 5% | 3, 4 | 0 | 871, 895 | 18 | never | within 20 s |
| 15% | 12, 7 | 1 | 1,783, 2,015 | 20 | never | within 10 s |
| 25% | 19, 24 | 1 | 12,158, 7,078 | 16 | never | within 10 s |

Before, 12 to 24 shards had one copy at the end. After, none had from 40 s on. The changes were measured together.

The model showed a cause that I had not seen in the logs: **each rejoin cleared the slow mark and its evidence.** So the worse a host was, the fewer of its nodes were marked: one of four at 25% loss.

| change | reason |
|---|---|
| The mark and its evidence outlast an eviction. An offline node counts as timely. | See above. A failed node still frees its share of the marks after 30 s. |
| Half of a host's nodes being late for 5 s marks all of them, up to a tenth of the cluster. | The limit of 1% guards against a node that is late from its own load, which would move on with its shards. That does not make half of a host late. |
| Each further mark of a host within 10 minutes doubles its time to clear, up to 4 minutes. | A host without load can look healthy. |
| Late replies count as lateness, and the nodes of a host share theirs. A process that has rejoined within 3 s of an eviction gets no early mark for 30 s. | Only late heartbeats and lease requests had lengthened the timeouts, and 58 evictions were for missed replies. At first every eviction had that effect, and a second real fault of a node then took 1.6 s to detect. |
| A late node with three unreachable peers is marked slow, and evicted only after 10 s. | That was 61 evictions. A longer wait alone would let its primaries remove their replicas, after 2.8 s. |
| A slow node has four times the silence timeout. | Its shards have failed over, so an eviction can only end last copies. |
| Copies of a slow node are rebuilt after 15 s instead of 60 s. | The delay is for restarts. It shortens the time in which the loss of a zone is red, and costs more copying when slow hosts change often. |
| No mark for lateness while most nodes have restarted within 90 s. | After a power loss, each mark kept copies out of sync for at least 30 s, and moved load to nodes as cold. |
| The leader counts an online node as reached when masters compare their reach. | One seed of seven had an election every 10 s at 25% loss. Each restarted the delay of the rebuild, so none began. Exempting only slow nodes left up to six elections in 160 s, with two changing hosts of nine. |

With those two hosts of nine, the second exceeds the limit on marks, so writes stay slow. At 20 to 30% loss, up to three of 144 shards were red at times.

Catch-ups needed no change, because they are outside the [background budget](background-budget.md).

## The pace of moves

The pacer halves its rate for a window above the baseline, and raises it by half otherwise. Noise of other machines in half of the windows therefore drives it to its minimum, where a drain of 2,200 copies takes over half an hour.

| option | verdict |
|---|---|
| Ignore the reports of slow hosts | Every coordinator sends requests to them, so every report has the noise. |
| A higher minimum | It would break the bound of a healthy cluster whose moves are costly. |
| **Keep an eighth of the highest rate while the baseline is over 1%** | Chosen. No rate can restore the p99 then. The baseline expires after 60 s, so that moves cannot sustain it. |

With 2 to 30% of slow requests at random, six seeds of a drain on 80 nodes started 0.3, 0.3, 1.4, 0.4, 9.9 and 6.2 moves a second before, and 3.0, 2.2, 2.4, 1.9, 9.9 and 7.6 after.

**Tests.** `CongestedHostScenarioTest`, `SlowNodeScenarioTest`, `FailureDetectionTest.growingReplyDelaysExtendTheTimeout` and `MovePacingTest`.

## What real logs say

A later run on 403 nodes, still without these changes, had 36 slow marks in 18 minutes. They fell on eleven hosts, and most lasted 32 to 60 s. So a rebuild after 15 s copies shards that would have caught up about 25 s later;
I kept it, because it halves the time with one copy, and the stolen time of those hosts lasted for minutes. Hosts that had lost four of eight cores often had a loop delay of only 20 to 60 ms, which the threshold of 200 ms does not mark.

Its profile also showed two costs that grow with the cluster. Each lane rebuilt its list of 400 relay candidates ten times a second, which took 0.2 to 0.5% of the samples in its filter alone; the list is now kept until a node changes.
And each state version costs a node about 1 ms, half of it because the data loop reconciles all 60 copies. I left that: it matters only during moves, and skipping copies could expose a missed wake-up.

With these changes, 200 real nodes had 4 offline marks in 15 minutes, all in saturation. A threshold of 50 ms was worse: five hosts were marked in turn, and their rebuilds raised the p99 from 90 ms to between 200 and 600 ms.

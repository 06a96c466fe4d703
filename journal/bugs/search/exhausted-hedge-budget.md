# Searches waited a minute for a frozen node while the masters were down

**How it showed.** With all masters killed, one of five data nodes was frozen, and 60 clients then sent 32 searches each through one node. The median request took 60 s, although every shard had another copy.
With a master, it took 1.5 s.

**Cause.** A coordinator hedges 200 requests, and then one for each 10 responses. All clients waited for the frozen node, so no response refilled the budget, and no master marked the node offline.
Only the rule that hedges at half of the timeout remained.

| option | verdict |
|---|---|
| Refill the budget by time | A rate that ends this wait soon would double the hedges of a large overloaded cluster. |
| **Charge nothing for a node that has been silent for ten times the allowed silence** | Chosen. That is 0.5 s in a healthy cluster, and up to 20 s in an overload, whose latencies were 8 s. |

**Test.** `SearchIsolationTest.hedgesAroundAStoppedNodeAfterTheBudgetIsExhausted`.

**On real processes,** the median request then took 2.4 s, as it did with a master in that run.

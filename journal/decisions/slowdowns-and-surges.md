# Slowdowns and surges

## Problem

Admission erred in both directions. One second of background work gave 429s at two thirds of the capacity ([load-of-0.4.0.md](load-of-0.4.0.md)), and cold nodes refused for over a minute.
But it did not see the wait in sockets and run queues, so an overloaded cluster was slow for seconds ([where-the-time-goes.md](where-the-time-goes.md)).

Reporting more of that wait makes the first error worse. The limit is the throughput times the service time plus the target. If the delay stays above the target whatever the load,
as a wait for a core does, the limit shrinks in every round. In the queue model, a constant wait of 100 ms on 400 half-idle nodes had 81% of the searches refused.

## Decision

What tells the cases apart is the arrival rate. A backlog at a rate that the node has served lately is a *slowdown*, and one at 1.5 times that rate is a *surge*. [Overload](../../docs/reference/overload.md) has the rules.

| change | reason |
|---|---|
| A slowdown lifts the limit, and is judged by the total wait. | That wait is the same on every coordinator, and its own backlog is not. |
| In a surge, latency above the flow's baseline is delay, if a node has reported a sixteenth of it and eight requests run. | It covers every unmeasured queue. The report excludes slow links, and the count bounds the harm of a wrong baseline. |
| Data nodes add the lag of their loop to the delay that they report. | That is the wait in their sockets. |
| A loop's lag and a search's wait count only as far as the work ahead explains them. | The signal then vanishes before the limit leaves a node without work. |
| Growth counts from the first waiter, the start window stops growing while responses are delayed, and a limit doubles once the queues are empty. | Clients ran out of connections before growth was proven, and then waited for 19 s without a refusal. |

## What failed

- **Deferring the refusal for 3 s under a target of 160 ms.** The coordinators' shares of the capacity differ by more than the 15% that drain a backlog, so some backlogs kept growing: 1,255 refusals on 4 nodes, and 2,579 on 400.
- **Lifting only the index's limit.** One node's pool took over as its limit, and that node's wait grew to 2.6 s while the others' shrank.
- **A surge test without a margin for chance.** At 15 requests a second, some of 400 nodes always see one.
- **Learning the baseline from every request of a small flow.** Those wait behind the other nodes' requests, so the baselines rose in turn, and another index waited 340 ms.
- **Judging a slowdown only by its responses.** A saturated HTTP loop hides the arrival rate, which is the probable reason that surges of bulks twice waited for 6 to 13 s. The oldest waiter now counts too.
- **Doubling the limit** came with looser limits in the test of unreported queues (83edaac4): a p99 of 500 ms instead of 400, and another index checked from 4 s instead of 3. The final code meets the former limits, which are restored.
- **A cheaper refusal** was not built. In a profile of an overloaded client loop, writing to sockets took 25%, and preparing requests, which includes the refusal, 5%.

## The queue model

It is deterministic. A temporary switch selected the changes. Cells are refusals, and the p99 of the served requests in ms. The slowdowns are at 85% of the capacity, in runs of 16 s.

| case | before | slowdowns alone | baseline alone | all |
|---|---|---|---|---|
| 4 nodes, half the capacity for 1 s | 916; 104 | 0; 524 | as before | 0; 524 |
| 4 nodes, a quarter for 2 s | 3,521; 127 | 0; 1,461 | as before | 0; 1,461 |
| 400 nodes, half for 2 s | 5,101; 326 | 0; 1,842 | as before | 0; 1,842 |
| 400 half-idle nodes, a wait of 100 ms for 10 s | 48,764; 591 | 0; 803 | as before | 0; 803 |
| 4 nodes, half for 15 s | 10,479; 143 | 10,478; 2,153 | 10,478; 144 | 10,476; 2,153 |
| 3x searches, a tenth of the delay reported: p99; of another index | 6,725; 9,360 | 6,725; 9,338 | 185; 208 | 186; 208 |
| the same for bulks of 50 | 6,291; 14,668 | as before | 402; 312 | 363; 282 |

**The cost is latency.** A request that was refused now waits, and a lasting slowdown is refused about 3 s later. The model has no loops, so the third and the fourth change have no figure of their own.

## Real processes

Three data nodes shared two or three cores with 480,000 listings, under an open-loop generator with prepared requests. The host stole up to 65% of the cores in phases of seconds, and goodput followed that by a factor of eight.

Six busy processes took the cores for 1.5 s under 1,000 searches a second. The old and an intermediate build ran at the same time, without stolen time. The old one refused 1,050 and 955 searches, with a p99 of 1.1 and 1.3 s.
The new one, which was colder, refused none, with 1.7 and 1.5 s. With half of the time stolen, 2,000 searches a second were an overload, and both refused 4,500 to 8,700 in 10 s.

**Three times the capacity is not resolved.** A switch alternated the variants in the same processes, for 8 or 9 s with the onset. Cells are goodput; p99 in ms; p99 of another index's searches; stolen time.

| requests | before | after |
|---|---|---|
| 12,000 searches/s | 3,121; 592; 513; 6% | 894; 2,328; 3,488; 45% |
| | 578; 1,447; 1,793; 49% | 464; 2,488; 2,718; 54% |
| | 485; 1,577; 5,797; 37% | 1,525; 841; 1,233; 31% |
| 750 bulks/s | 145; 1,562; 395; 31% | 75; 2,956; 603; 42% |
| | 154; 3,386; 913; 27% | 556; 1,614; 439; 9% |
| | 186; 4,663; 4,572; 55% | 129; 2,729; 849; 47% |

## What stands in the way

- **The loops are first come, first served.** At three times the capacity, another index's median search took 191 ms beside 207 for the overloaded one. It waits for the same loop, which mostly refuses, about five times.
  A p99 of 100 ms needs a loop that gets its core before the pools do, or reads the sockets of other indices first.
- **A client whose connections are all in use looks like a fixed pool.** If that happens within 500 ms, it is never refused, and its requests queue in the client.
- **The first traffic of a node is a surge,** because the node knows no rate yet.
- **On hundreds of nodes, few flows run eight requests,** so only the reported delay applies, and a congested network stays unseen.

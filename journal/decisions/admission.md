# One admission mechanism

## Problem

Three limiters each covered a part: `SearchAdmission` the searches, `ImportLimiter` the bulks of 64 items or more, and `RequestAdmission` the
memory. Bulks of 50, which the main job sends, fell between them. At three times the capacity they were queued for 17 s at the
median, goodput was 18%, and gets of another index took 4.7 s. The search limiter never went below 8 searches for each coordinator, which is 3,200 on 400 nodes.
Writes that waited for one unavailable shard took the whole memory budget, and 75 of 75 writes to a healthy index failed.

## Options

| option | verdict |
|---|---|
| Treat every bulk as an import | It moves the main job to the threads of lower priority, and leaves single writes and gets uncovered. |
| Data nodes publish a share of requests to admit | Independent of the node count, but it refuses a fixed pool of bulk clients, many of which do not retry. Not built. |
| A window that always applies, as in TCP | It reacts fastest, but calls to a frozen node fill it and block the healthy shards. Not built. |
| A limit from the latency above its minimum | It takes a slow disk or `refresh=wait_for` for a queue, and the minimum rises under lasting overload. Not built. |
| **A limit from the reported delay, only while requests are delayed; refusal only while the backlog grows** | Chosen. Below capacity it does nothing. |

Data nodes report the time that a request has waited in their queues. The limit is Little's law
with the target delay, plus a headroom. I first thought of multiplicative decrease, but at the start of a tenfold overload the running requests
are a second of work, and halving once a round trip takes seconds; the measured throughput gives the right value in one round. The headroom is what makes flows
converge to equal throughput, and it is divided by the node count. A limit below 1 becomes a pause after each request.

Waiting and refusing are separate decisions. A backlog that shrinks (after a pause) or is constant (a pool of clients) only waits.

## What failed

- The delay was first the round trip minus the service time, as it had been for searches, and all of the round trip for a get. I took a network of under 40 ms as an assumption. An
  independent test showed 404 of 1,200 gets refused on an idle cluster with round trips of 22 ms, and 314 of 800 bulks with one node 120 ms away. A delay that concurrency does not
  cause drives the limit down to the headroom, and the backlog behind it then looks like overload. Subtracting the minimum delay fails when the latency rises while traffic runs. So only
  measured queue time counts. That hides a saturated event loop, whose queue is the socket, so the coordinator adds the lateness of its own timers.
- The backlog first counted only the requests that count toward the limit. After a pause of 3 s the old ones had stopped counting, so their
  draining was invisible, the backlog seemed to grow, and writes were refused at 80% of capacity. It now counts all.
- A target of 100 ms for imports gave another index a p99 of 832 ms in the queue model; 40 ms gave 274 ms, with the same goodput.
- Giving one index 1,500 of a node's 2,000 searches made every search of a simulated burst fail, because a data node queues 1,000 of one
  index and each search lost some part. It stays at half.

## Measured

The queue model of `AdmissionControllerTest`: one FIFO queue with 8 threads, in virtual time, and another index at 5% of the capacity.
The figures leave out the first 2 or 3 s of the overload, and 10 s on 400 nodes; the longest latency includes them.

| nodes | requests | overload | goodput of both indices | p99 served | p99 of the other index | longest latency |
|---|---|---|---|---|---|---|
| 3 | searches | 10x | 100% | 238 ms | 157 ms | 1.0 s |
| 3 | bulks of 50 | 3x | 100% | 226 ms | 153 ms | 0.6 s |
| 3 | bulks of 50 | 10x | 100% | 233 ms | 145 ms | 1.3 s |
| 40 | bulks of 50 | 10x | 100% | 163 ms | 94 ms | 2.0 s |
| 400 | searches | 3x | 100% | 172 ms | 90 ms | 3.5 s |

The onset is the weak point: no limit applies before the first delayed responses, and every coordinator has to see some. On 400 nodes at 10x, 2 searches
were still refused more than 1 s after the overload had ended.

On real nodes, two data nodes got three times their capacity in bulks of 50 for 15 s. The machine had a load of 100 to 280, so capacity moved by a factor of two between the runs, and pairs ran at the same time.

| variant | goodput | p50; p99 of served bulks, ms | median get of another index, ms |
|---|---|---|---|
| release 0.3.0, from its stress test | 18% | 17,000; 23,000 | 4,700 |
| round trip minus service time | 102% | 145; 840 | 25 |
| time in the shard's queue only | 83%, 74% | 237; 1,435 and 283; 1,132 | 37, 46 |
| **with the wait for a thread** | 60%, 118%, 102% | 219; 868, 149; 875 and 299; 2,639 | 36, 31, 50 |
| the same, but overloaded writes do not run as imports | 162%, 133% | 316; 759 and 2,226; 4,194 | 189, 1,111 |

Running an overloaded index's writes as imports costs about a quarter of the throughput on such a machine, and is what protects the other index.

A coordinator limits no flow with up to two running requests, and with hundreds of nodes and indices most flows are that small. Only the data nodes see such an overload. Their search
queue took 40 searches of each index however long those waited; it now takes 4 once the wait has stayed above 1 s for 500 ms. Without the 500 ms, a pause of 1.2 s got a fixed pool of 32 clients refused. This was not measured on a large cluster.

## Many indices

First traffic on 403 nodes had a median latency of 8 to 20 s although admission was on. With 120 indices, a coordinator runs under two requests of most, and each flow's headroom counts
once for every index. The queue model had only ever had two indices. With 120 equally busy ones, it shows the same:

| nodes, requests, overload | p50; p99 of those served, before | with the pool | goodput | longest latency |
|---|---|---|---|---|
| 40, searches, 3x | 21 s; 35 s | 242; 323 ms | 100% | 0.9 s |
| 400, searches, 2x | 14 s; 24 s | 184; 277 ms | 100% | 1.4 s |
| 40, single writes, 3x | 28 s; 40 s | 309; 403 ms | 100% | 0.9 s |

The model's queue has no bound, unlike a data node's. The pool is a second `RequestFlow` in series. It must not engage at the onset of one index's overload, or it refuses the others:

| attempt | result |
|---|---|
| Only flows without a limit pass the pool. | The hot index filled it before it had a limit, and another index was refused. |
| Only flows with up to two running requests pass it. | 70 small indices were still refused at the onset beside a tenfold one. |
| The same, and the pool ignores the first 750 ms of delays. | Every flow had grown beyond two by then, and bypassed it: p99 16 s. |
| **All pass it, and it ignores delays while one index has most of its requests.** | No small index is refused. Two indices that overload at once can still cause refusals of others at the onset. |

An independent test then ran 48 fixed clients with expensive searches of three indices. The delay stayed high at those indices' smallest limits, so the pool engaged, and 4 of 339 cheap searches of other indices were refused.
The pools now always run 192 requests together. The table's figures are from before that.

With the pool, one overloaded index on three real nodes (4 cores of a busy machine, one run, 15 s with the onset) had a p99 of 0.32 s at 3x and 0.71 s at 10x for searches, and 0.61 s at 3x for bulks of 50. No request of another index failed.
The capacity was measured on nodes that were still cold, so the run gives no goodput. At 10x bulks, every request took 6 to 14 s, also the gets of another index. The generator's own timers ran over 2 s late, so that run does not show where they waited.

## Memory

`FairShares` gives a holder a multiple of what is free, as the buffers of a network switch do. A fixed half would have halved the budget of a cluster with one index,
and two stalled indices would have taken all. The HTTP budgets need shares of their own, because their estimate of a request is 3 to 20 times the coordinator's.

## The onset, on real processes

On quiet cores the target was missed by far, and a tenfold overload did not end by itself. Three data nodes shared 4 cores, and an open-loop generator with prepared requests had 4 others.

| cause | how I knew | change |
|---|---|---|
| No limit applied before the first delayed responses, about 100 ms, in which a second of work starts. | The first 2 s had the highest latencies. | `StartWindow` |
| Those requests stopped counting after 1 s, as if blocked, so more started, until the flow held its whole share of the capacity. Its backlog was then constant, which is not overload. | Served bulks took 7 to 11 s, for as long as the overload lasted. | No request stops counting while responses report delays. |
| Overload is certain only after 500 ms of growth, and the oldest waiters were served meanwhile. | The queue model | The newest waiter starts first while the backlog grows. |
| A search with facets has several rounds, and only the longest delay counted. The wait of a long search for its turn did not count at all. | A trace showed 85% of the latency as service time. | The delays add up. |
| The headroom of 32 searches was 350 ms of work for expensive ones. | Arithmetic | The service time bounds it too. |

What failed:

- A window that grew only while requests waited delayed writes that take 2 s without any queue. It now grows from half full.
- A window that grew with time admitted every expensive search, because none completed for a second. For searches it grows only with responses.
- Never raising the limit in a delayed round made it too low on 40 nodes, where each estimate is noisy: 2 requests were refused over 1 s after the overload. It can now double.

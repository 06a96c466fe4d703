# The threads of a search, and its isolation

**Problem.** In 0.1.0 one loop ran replication, coordination and, on a small node, HTTP. A large aggregation delayed a
write to another index by up to 1.8 s, four expensive searches left a term query without a thread, a search ran on for
22 s after its client had left, and an overloaded index got 43% of an idle index's searches refused.

## Which loop

| option | hand-offs for a search; for a write | why not |
|---|---|---|
| everything on the data loop, large work in a pool | 0; 0 | search results share a socket with replication, and the loop was 45% of a node's CPU time, which caps a node at about 2 cores |
| HTTP on the data loop, searches on a second one | 2; 0 | TLS records and the parsing of every request stay on the replication loop |
| coordination on the HTTP loops, sockets on the data loop | 2; 2 | the state of one search is split between two threads |
| **HTTP and searches on a `client` loop with its own connections** | 0; 2 | chosen |

I expected the two hand-offs of a write to cost several percent. They cost nothing measurable: two builds ran `market` at
2,500 operations a second on the same 4 cores at the same time, and took 579, 665 and 716 µs an operation with HTTP on the
`client` loop, and 572, 673 and 719 with HTTP on the data loop. The data loop's own time fell from 231 to 133 µs.

The `client` loop must not ask the data loop whether a copy is readable, or each node request gains a wake-up. The
store's applier therefore publishes one volatile time, and only a copy with a pending refresh involves the data loop.
Two details make that safe. A new lease becomes visible only after the listeners of its state have run. And the store is
looked up before and after its reader is acquired, because it can be reopened at an earlier commit in between.

## Running short searches on the receiving thread

I expected this to be the largest gain, and tried it without any safeguard: every task ran on the `client` loop. On
`market`, 3,000 searches a second on 3 cores (one run each, at the same time on a loaded machine):

| | wake-ups, µs a search | request path and fetch, µs | p99, ms |
|---|---|---|---|
| in the pool | 55 | 506 | 75 |
| on the loop | 18 | 448 | 422 |

That is 9% of the node's time at this rate. On a saturated node, where it would raise the limit, wake-ups are already
under 10 µs a search, because no thread sleeps. It would also need a list of the queries that compile quickly, and a way to
abort at every read that could reach the disk. Not built.

## Expensive searches

The cost of a search is not known in advance, so it is classified while it runs.

| option | result |
|---|---|
| abort a search after a slice and queue it for a second pool | a 30 ms search waits behind 24 of 10 s. Not built |
| lower the thread's priority | Linux cannot raise it again without privileges, so each long search costs a thread. Not built |
| **add a thread, and let long searches take turns on a semaphore** | chosen |

The first version classified by elapsed time, and removed the added thread when the search ended. On cold or saturated
nodes ordinary searches then counted as long: one node started 2,700 threads in two minutes, each with new buffers, which
made the starvation worse. Deciding by CPU time and halving the spare threads every 2 s still started 4,400 in seven
minutes. Spare threads are now never removed, and the queue keeps them idle.

## Overload

A data node ranks a task at the time by which one thread would have run its index's waiting tasks. That is fair
queueing without a scheduler of its own: the pool only needs a priority queue. The coordinator's limit is kept for each
index. Its floor fell from 192 to 96 node requests, because at the floor the requests in flight are the queue: three
coordinators kept 288 searches in a cluster that served 1,400 a second, a median of 197 ms.

A refusal is not free. It costs two system calls, and cost the parsing too, and at ten times the capacity goodput fell by
39%. An index that has reached its limit is now refused before its body is parsed.

## Cancellation

`Rpc` has an `Abort` message, so cancellation follows the same relays as the call, and also reaches the node that holds a
point in time. An aborted call is still answered, because the answer shows that its node is alive. A disconnect is found by
one timer that polls all running searches every 25 ms, which costs a short search nothing.

## Slow and cold nodes

A node that is stopped for 600 of every 700 ms answers often enough to end every silence. It is now avoided for 15
times the stall. The stall is the time over which *searches* found it silent, not the latency of a response, because a pause
of the coordinator would otherwise condemn every peer.

A weight cannot give a cold node a tenth of its searches: the greedy cover takes the best node, so a node gets all of them
or none. Each search draws a number instead, and nodes whose share is below it count as second choice. A search that is
sorted by score draws from the hash of its query, so its pages still agree.

## Measurements

One run each, with two data nodes on 3 cores of a machine whose load average was about 60; the stopped node was one of
three. The other traffic was `market` at 600 operations a second, with a p99 of 43 ms for searches and 80 ms for writes.
The overloaded index had 100 shards of 1,000 listings, and its generator was open-loop.

| case | result |
|---|---|
| 24 searches of 4 s each, at once | p99 of 66 ms for searches and 113 ms for writes |
| until no node runs a search any more, with the time to poll their metrics (3 runs) | 65 to 83 ms after a disconnect, 46 to 66 ms after the timeout, 30 to 95 ms after `_cancel` |
| a node stopped for 600 of every 700 ms | search p99 of 35 ms; none failed |
| 6,000 searches a second, about 4 times the capacity | 1,146 served, with a p99 of 288 ms |
| 18,000, about 13 times | 1,246 served, with a p99 of 426 ms |
| 5,000, beside 100 a second of another index on the same nodes | none of the other index's refused; their p99 was 149 ms |

The nodes were still compiling, and the best goodput of the run was 1,337, so these are 86% and 93% of a lower bound
on the capacity.

With the handshake pool in arrival order, 1,000 TLS connections at once gave the other traffic a p99 of 9.6 s, most likely because its
own new connections waited behind them. The pool now takes the newest first, which gave 53 ms for searches
and 78 ms for writes in one run, but 692 and 700 ms in a second, at twice the machine's load. I did not find the cause. The
burst itself takes 6 to 10 s on one thread, and 24 s on a cold node, so the handshake timeout is 60 s.

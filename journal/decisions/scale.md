# The full node count on real processes

Figures are in `docs/scale.md`. This is how they came about.

**First run: 400 nodes on 160 cores.** Creating 24,000 copies and publishing worked at the first attempt,
which I credit to the simulator running the same code. Two things did not:

- Power loss left the launcher's `cluster.json` empty, and no node would start. It is now replaced
  atomically. Killing processes had never shown it.
- At only 1,000 operations/s, search p99 was 2.3 s. Each JVM had 0.4 core and needed about 55 CPU seconds
  of compilation. Cold JVMs, not the design, set that figure.

**Second run: 400 cores, the design's placement.** 17,000 operations/s held, 25,500 did not. See
`request-cost.md`: resizing had spread the hottest index over 200 nodes.

**Third run: groups of at least 5, and the data loop polling every 2 ms.** The two changes went in
together, so their separate gains at this size are unknown; polling alone was worth 6 to 12% on a small
cluster. At 25,500 operations/s search p99 fell from 119 to 79 ms, and 34,000 held.

**Prediction.** The tenth-size cluster ran beside the second run and not before it. It held 4,250, which
predicted 42,500; the full cluster held 34,000 and had a p99 of 123 ms at 42,500 once fully compiled.

**Tried without effect.** Lowering the priority of search, flush and compiler threads at run time (nice 4
and 10, for 20 s at a time within one run at 42,500) left the p99 of each second where it was, between 100
and 150 ms.

**Roofline.** At the peak a search makes 15 node requests and an update about 7 messages, so the cluster
passes about 1.2 million messages a second, 2,900 for each core. The tunnel and the kernel took about
100 µs for each, the data loop about 120 µs, and the search pool about 300 µs for each node request; these
fall with batching as the load rises, which is why 95% of the peak is delivered at all. Holding p99 at
100 ms needs the cores under about 70% busy, so the cost for each message has to fall by about half. Shard
searches proper are a tenth of it.

**What to try next.** Run a small node request on the data loop, without the two thread hand-offs. Compile
the query once on the coordinator. Send a client's write straight to its primary. Give hot indices more
replicas.

**Faults.** The frozen machine held about 1% of one second's searches for the whole 30 s: a hedge that had
been refused during the promotion was never repeated. Commit 9fc2aed fixed that. The minute after the master
kill was slow throughout, though the election took 30 ms. The new master was rebalancing while copies were
still being rebuilt, which is my guess at the cause; I did not isolate it. Nor did I find the cause of the
5 s stall in the steady part: no node was marked offline and there was no election.

## From 34,000 to 51,000 operations/s

I began with a profile of the tenth-size cluster at a tenth of the peak, expecting to cut the cost of a message.
The profile was flat, and the p99 came from other things.

| cause | how it showed | change |
|---|---|---|
| collector pauses | 37 to 117 ms every 3 s on each node | `runtime-tuning.md` |
| every copy flushed 300 s after its first write | p99 of 2.8 s for 10 s; very likely the stall that I could not explain above | a random age for each copy |
| fan-out, and hot groups sharing a machine | half of the CPU time went to requests | `request-cost.md`; 15 to 5.4 on the real cluster, a minute after the moves began |
| a new master undid the layout | probably the slow minute after its kill | it waits for measurements; 3.3x became 0.97x |
| one accepted connection in each loop iteration | `independent-check.md` | up to 256 |

On the tenth-size cluster at 8,500 operations/s, search p99 was 218 ms with everything but the merging of groups,
and 75 ms a few minutes later with it (fan-out 10 to 7.3, and warmer JVMs). The other changes were not measured
one by one.

**My own regression.** I also made copies take turns to flush when the WAL is full. A copy that had to wait fell
into the branch that rewrites its whole log, which stalled four nodes for 3 to 5 s. A profile found it half an
hour later; `WalRetentionTest` now covers it.

**Prediction.** The tenth-size cluster, run first this time, predicted that the peak would hold. It did not: CPU
time for each machine was the same, about 5.8 cores, but the median latency was twice as high. With 50 machines the
tunnel has a thread for each peer, and those threads waited 4 to 5 s for a core in every second, against 0.8 with
five machines. And the slowest of 50 hosts is slower than the slowest of five: at 55,000 operations/s, 9% of the writes through
one machine took over 100 ms, and about 1% through the others.

**Tried without enough effect.** Lower priority for search, compiler and flush threads at the peak moved write p99 from
about 220 to 165 ms and left search p99 at 230.

**What to try next.** A write makes six network hops before its answer; a client that knew the primaries would
save two. Shard searches are 22% of the JVMs' time, and most of that is cache misses in term lookups, repeated for
each of 100 tiny shards. One term dictionary for a node's group would remove most of them.

## Release 0.4.0: questions before the run

Nothing that this release changed had run on more than one machine. The simulator counts messages at 400 nodes, but its tasks take no time, and 32 cores hold about 40 real nodes at
their real rate. These questions need 400 cores:

1. Does first traffic on 400 new processes still stall for minutes, now that admission does not multiply with the node count?
2. What is the highest rate within the bound, and what do an operation's CPU time and packets consist of when two nodes rarely talk?
3. Does a lease of 150 ms hold on machines whose threads wait for a core, and does the faster failure detection evict a healthy node there?
4. How long does a write wait after the loss of a node, a machine, and a zone with the master, when the delta goes through relays?
5. Does the pace of moves, which was tuned on a linear model, keep real clients within the bound, and does a drain keep the fan-out?
6. Is any acknowledged write lost in a power loss of all nodes, and how long does the restart take under traffic?

# The full node count on real processes

The current figures are in `docs/measurements/scale.md`. The first sections describe the runs of release 0.1.0, which held 51,000 operations/s within the bound for 5 minutes, on quieter hosts.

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

### A rehearsal on two machines

Sixteen nodes on 16 cores, at half of a node's peak rate, were over the bound for 100 s after their start, while C2 took a third of the cores. Hedges raised the fan-out from 8 to 13.5 meanwhile, which led to their budget.
The logs of a partition there led to [the master's CPU time in a failover](mass-failover.md). The rehearsal could not show what followed, because that grows with the number of peers.

### The first run collapsed

First traffic of 30,000 operations/s turned the cluster red after 25 s, and it was red for 85% of the next 7 minutes, at 12,000 and 8,000 operations/s and during a minute without traffic. The master marked running nodes offline 511 times.
Steal time averaged 1.3 cores a machine, and seven machines lost over 4 of their 8.

My first guess was cold code, as in the earlier releases, so I lowered the rate. That changed little: at 12,000 an operation sent 83 packets. The minute without traffic decided it, with 435,000 packets a second on the data and search lanes.
Three mechanisms fed each other:

| mechanism | change |
|---|---|
| Every node probed the congested machines, directly and through relays, and probes caused probes. | [One rate for the cluster](probe-budget.md#a-budget-for-each-node-was-not-enough). |
| Three unanswered peers evicted a node, also if it had a shard's last copy. It rejoined once a ping got through, often within a second. That was 377 of the marks. | A last copy protects its node, and repeated quarantines last 5 to 40 s. |
| Each eviction and return caused state versions, about 20 a second. Following them took a fifth of the search loops, which rebuilt their directory of copies, and 17% of the data loops. | The directory now rebuilds only the changed shards. |

The second run had all three changes, and other machines, with 0.6 cores stolen instead of 1.0 during the first traffic. So their separate gains on real machines are unknown, and part of the difference is the hosts'.

I also ended that run badly. After a power loss, the cluster was green in 94 s, but the generators read one index at a time, and had not finished after 110 s. I had queued the release of the machines behind that command, so the read-back of that data set is
incomplete; its finished part found nothing. They now read four indices at once, and the read-back of the second run took 12 s on warm nodes.

**Choosing machines did not work.** Before the first run I replaced seven machines that had much steal time in two load tests of 5 s. Of the seven worst machines of the run, only two had stood out in those tests, and one replacement was among the most often evicted.

### The second run

| question | answer |
|---|---|
| 1 | No longer for minutes: 74,000 refusals in 60 s, against 390,000 on release 0.3.0, whose generator was another. A restart under half of the peak still refuses for 140 s. |
| 2 | None of 30,000 and more for longer than 20 s; lower rates were not tried. At the peak an operation takes 1.87 ms and 11.7 packets, against 2.1 ms and 16.3. |
| 3 | The lease held on most machines. Nodes on machines with half of their cores stolen were marked offline 145 times: 61 for unreachable peers, 58 for not receiving replies, 14 for missing lease requests, and 12 for silence. |
| 4 | 0.45 s, 1.3 s and about 3.8 s. In the zone's loss, the election came after 1.5 s, the marks 0.2 s later, 4,026 promotions within another 0.2 s, and 7,000 of 7,805 removals 2.8 s after the cut. |
| 5 | Undecided, because the bound did not hold without moves either. The pace follows the noise of other machines: one drain took a minute, and another hardly advanced in two. The first drain overlapped with the regrouping, after which the fan-out was the model's 5.9. |
| 6 | No write was lost. Green took 124 s, half of it after the last primary, while cold nodes were marked slow. |

**The tail belongs to the worst machine.** The median at the peak is 38 ms, and the busiest thread uses a third of a core. But a write touches three nodes and a search seven, so two bad machines of 46 are in over a tenth of the requests.
A slow mark takes 15 s, and is limited to four nodes at once, while a machine has eight. Most refusals named the busiest index, each of whose 20 nodes gets half of its searches. I did not try its advised replicas.

**A flapping node was never rebuilt.** One node alternated between offline, online and slow for five minutes. Each return restarted the delay of 60 s, and its 100 copies did not catch up in between. Such copies made the zone's loss red.
A return of under 30 s without a complete catch-up no longer restarts the delay (`FlappingNodeTest`). That change has not run on real machines.

**Profile at the peak,** from 80 nodes: the search loops take 44% of the samples, of which a quarter runs shard searches; the data loops 27%; the search pools 9%; C2 4%. No method has over 1% except the kernel's scheduling and interrupts, with 18%, and interface dispatch, with 3%.

**What to try next.**

- Mark a whole host as slow at once, and sooner. Its nodes share the cause.
- Give "does not receive the master's replies" the backoff of the quarantine. It evicted one node five times in 40 s.
- Send less than 10 kB for each operation, most of it hits on the search lane, through the tunnel that takes a third of the CPU time.
- Let the pace ignore the requests of slow hosts.

## The cost model and the shared index

Placement counts 105 µs for a search of a 170,000-document shard. With the shared index, `bin/bench-kernel` gave about 18 µs for each further shard. I tried 37 µs, which leaves room for the writes that the model does not measure, with a limit of 4 GiB on a merged group.
These figures are from the placement model, with the advised replicas and such shards.

| variant | fan-out | hottest node | after a loss |
|---|---|---|---|
| unchanged | 14.1 | 1.53 | 2.14 |
| 37 µs | 10.1 | 2.10 | 2.28 |
| and advice with a margin of 13% | 10.0 | 1.45 | 2.08 |

It is not in use; the commit "Try a cost model for the shared index" has it. On 300 nodes the last variant left the hottest node at 1.72, and with 850 documents it stayed at 1.62 and 2.19. The cause is not the constants: when the zone rule divides a group into 9 and 1 shards,
searches mix the copy sets, and equal groups get from 12% to 23% of them. The cover needs to know the copy sets first. The real busiest node had 2.6 times the mean CPU time where the model says 5.8, because coordination is spread evenly and is not in the model.

The second run of release 0.4.0 had commit 6ae18bfa with the limits on probes and evictions that followed it, and bf37590e after the power loss.

## Release 0.4.0: questions before the third run

The second run showed that the tail follows the worst machines, but not where a request waits. These questions need 400 cores, because 32 have no tunnel, no slow host among many, and no connections that are idle between two calls:

1. With ten times the listings, how long does each phase take on half, 90% and all of the machines, and what limits it?
2. Where does a search or a write at the peak wait: in a run queue, in the network, for a retransmission, an fsync, a collection, or its slowest peer?
3. What is the p99 of the requests that touch no slow host? It bounds what copy choice and hedging can gain.
4. Do the advised replicas of the busiest indices remove the refusals?
5. What is the highest rate that holds the bound for 5 minutes?

Machines keep 8 cores. Smaller ones would leave the same share of the nodes on slow hosts, give the tunnel more peers, and leave the busiest node, which needs over one core, no idle neighbor to borrow from.

**A run at half of the count** (200 nodes, 60 indices) alternates variants inside the same processes, which one machine cannot do for want of slow hosts and a tunnel.
Do the exact covers lower the fan-out and the latency at the peak? Do longer polling intervals, more tasks on the loops, or less inlining lower the CPU time?

## Release 0.5.0: questions before the runs

One machine has no tunnel, no slow host among many, and no connections that are idle between two calls. A **rehearsal on 80 nodes** (10 machines, 24 indices, a fifth of the peak) tests the scripts and the schedule, and asks:

1. Writes now wait for slow replicas. Does that dominate the write tail on real noisy hosts?
2. Which kinds of failure other than 429 occur without a fault, and which rules mark or evict running nodes?

The **run on 400 nodes** then asks:

3. With the lower fan-out and the cheaper requests, what does the peak cost, where does its time go, and is its p99 within 1.5 times that of three pings?
4. How long are first traffic and a restart of all nodes refused?
5. Does the loss of a node, a machine, or a zone with the master stay local and within its time, and does a power loss lose a write?

A **second rehearsal** of the same size asks whether the compact groups, the request batches and the build after a load also gain on machines with a tunnel, where batches could collide, and whether the default interval is the right one there.

### The runs of 0.5.0

The three clusters took 306 core-hours. The first rehearsal ran the code before the speed work. It answered its questions: without a fault, the only failures besides 429s were clients' timeouts at a starved coordinator, and three running nodes were evicted for stopped lease requests.
It also showed that slow marks moved 1,530 copies in the midst of an overload, and that a third of the search time went to the shards' own indexes.

The second rehearsal ran the old code by my mistake, because the new build had not finished. That gave a comparison on the same ten machines, once each:

| 80 nodes | before the speed work | 37b211a2, with batches of 30 ms |
|---|---|---|
| first minute at 4,000/s: refusals; search p50 / p99, ms | 13,073; 315 / 4,686 | 1,538; 15 / 2,056 |
| 17,000/s, 45 to 90 s after the step: refusals; search and write p99, ms | 20,551; 1,950 and 897 | 0; 151 and 177 |
| the same: JVM ms an operation; nodes asked | 2.70; 11.4 | 2.09; 3.5 |
| later, warm: JVM ms an operation; cores with the tunnel | 2.46; 56 | 1.72 to 1.77; 38 to 40 |
| the same: search and write p99; three pings, ms | 424 and 247; 65 | 97 to 99 and 133 to 143; 50 to 57 |

**On 400 nodes, my first five generators failed.** Each machine's tunnel is one thread, which took 0.8 cores at 17,000 operations/s. When its host stole time, the generator opened more connections, and fell behind by minutes. That happened to three of the five.
The two others measured p99s of 171 and 246 ms at about 68,000 operations/s. I replaced them by fifteen machines, and loaded the indices again. The listings of four of the five were read back before that, and were right.

| question | answer |
|---|---|
| 3 | 1.85 ms and 228 cores, against 2.4 and 282. The p99s are 2.0 and 2.2 times that of three pings. See [the table](where-the-time-goes.md#the-speed-work-of-050-6a87810d). |
| 4 | First traffic had 1,759 refusals in 30 s, against 51,000 in 70 s. A restart under half of the peak was still refused for 100 s. |
| 5 | No shard was red, and no write was lost. The slowest writes took 0.4, 2.4 and 3.9 s; the last was 14 s before. |

Batches of 30 ms, none and 10 ms took 1.90, 1.97 and 1.77 ms an operation, in one window of 20 s each. Copies moved during the first two, so that does not resolve the interval.

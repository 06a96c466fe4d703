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

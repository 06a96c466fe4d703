# What a node request costs, and how far to split groups

**Problem.** The design's placement model counts a node request as one shard search, and so splits the
hottest index into groups of one. On 400 real nodes that took the index from 20 nodes to 200 and the
mean fan-out to about 32. The cluster held 17,000 operations/s within the bounds, had a search p99 of
119 ms at 25,500, and 428 ms at 34,000. A tenth-size cluster, whose fan-out could not pass 20, held the
equivalent of 42,500.

**How I knew.** In a profile of one machine, searching shards was 10% of the JVMs' CPU time. Everything
that is paid once for each request was about 60%: system calls, decoding, compiling the query, thread
wake-ups. The virtual network took as much again as the search pool. The model had been written before
shard searches became 10 to 20 times cheaper. Even on a 170,000-listing shard, a search (about 100 µs)
costs less than a request (about 500 µs at both ends).

**What splitting can do.** With two copies, every node of an index gets half of its searches, whatever
the group size. Splitting divides the shard work and leaves the request, so below the size at which the
two are equal it multiplies the cluster's work and hardly relieves the hot node.

**Change.** A request counts as 5 shard searches, and groups are not split below 5. In the model, that
gives a fan-out of 15. The hottest node is then at 42.5 against 52.5 for a fixed grid, so the design's
threefold gain from resizing was an artefact of the cost model; `FullScalePlacementTest` now asks only
that the default beats the alternatives. The measured result is in `scale.md`.

The real remedy for a hot index is more replicas, which the fixed counts of the target rule out.

An explicit `group_size` did not merge hot groups either, because the load check vetoed it. It now holds.

## The cost depends on the shard

A fixed ratio of 5 was still wrong for small shards. In a profile of the tenth-size cluster at 8,500
operations/s, a search of an 850-listing shard took 22 µs and a node request about 530 µs (both JVMs and the
tunnel; my split of the shared threads between searches and writes is an estimate). Nodes now report the
documents that they search, and the master derives the ratio for each index.

Each row adds one change to the previous one. These are figures of the placement model (400 nodes on 50
hosts, 850 listings a shard), not of a cluster; the first three rows count a request as 500 µs.

| change | fan-out | hottest node | hottest host |
|---|---|---|---|
| the initial grid | 10.3 | 164 | 414 |
| merge up to 20, and balance hosts | 7.9 | 122 | 238 |
| keep a search to one copy set (`scatter-and-gather.md`) | 7.7 | 95 | 187 |
| merge up to 50, by load | 8.7 | 137 | 269 |
| let a merge make a node half as busy as the busiest | 5.7 | 87 | 157 |

The fourth row was a step backwards: the check that keeps a move's target near the mean load refused most
merges, and half-merged indices are the worst case.

Starting with large groups would save the 19,000 moves. But an index that is loaded before it is searched
would then be split at full size, while merging happens only when shards are small and moves are cheap.

Two faults showed only on real machines. Nothing moved at first, because reserved blocks counted as used, so
disks that `df` showed as 56% full were above the watermark. And a new master, which knows no loads, evened
out copy counts and undid the layout; it now waits for its first measurement.

# Choosing among whole copy sets

## Problem

On 403 nodes, a search of the busiest index asked 11 nodes at 8,000 operations/s, 15 at 30,000, and 28 at the peak ([the table](where-the-time-goes.md)). Each request costs about 0.4 ms, so congestion fed itself. Three rules did that:

| rule | effect in a grid |
|---|---|
| An avoided node loses each shard that has another copy. | With one avoided node in each copy set, a search asks 19 nodes instead of 10. If the two share a shard, it waits for one of them anyway. |
| A hedge counts as one request in its budget. | It is ten, so the budget of 10% allowed twice the requests. |
| The first pick avoids only the most congested node. | With three or more sets, the others were chosen blindly, and often mixed. |

## Decision

`ExactCovers` lists the covers in which each node serves all of its shards, once for each routing of an index. In the layouts of that run, an index had 1 to 5 of them, and they included every node of 86 to 99% of the searched indices,
by traffic, except directly after replicas were added (52%). A search takes the cover whose most congested node is least so. Only if each has an avoided node does it compute the old cover, and it takes that if it avoids all of them and a budget of 10% has room.
A node that is unreachable or has been silent for 1 s is avoided without a budget.

Hedges and retries are charged for each request. A host's delay can exceed 200 ms if it lasts, and fades in 2 s instead of 1 s, because a coordinator hears from a host only four times a second.
A node with a tenth of the shards fetches 5 hits instead of 4, which by computation lowers the searches with a second round from 43% to 11%.

**Rejected: the `mirrored` layout by default.** With 3 slow hosts of 50, both sets of a grid have one in 21% of the indices, against 4% for both copies of some mirrored group, and a hedge would be one request.
But a lost node would be rebuilt from 6 sources instead of 60, which at 1.5 TB takes ten times as long.

## Result

On 200 nodes with 60 indices and the advised replicas, at half of the peak, the same processes switched between variants every 20 s. Each value is one window without its first 5 s. Two or three machines had about 4 cores stolen in all but the last window of the old choice.

| variant | cores of the search threads | JVM cores | nodes asked | search p50, ms |
|---|---|---|---|---|
| the old choice | 63, 63, 60 | 114, 111, 105 | 10.1, 10.7, 9.5 | 208, 195, 125 |
| **this one** | 58, 58, 54, 57, 56 | 107, 106, 111, 103, 102 | 8.9, 9.1, 8.7, 9.4, 9.1 | 111, 184, 182, 146, 134 |
| and loops that poll every 9 ms instead of 3 | 55, 55 | 102, 99 | 9.9, 8.9 | 138, 115 |
| and no limit on the time of tasks on the loops | 54, 55 | 107, 102 | 8.7, 9.2 | 168, 131 |
| and `SCHED_BATCH` for the request threads | 56, 56 | 102, 101 | 9.5, 8.4 | 119, 98 |
| and nice 5 for them, which favors the tunnel | 56, 57 | 103, 101 | 8.8, 8.3 | 111, 119 |

The choice saves about 9% of the searches' CPU time; its parts were not measured apart. None of the other variants was kept. Longer polling saves 4% in saturation, but raised the medians by 5 ms in one of two pairs at a third of that rate.
The scheduling variants save no CPU time, and their medians are within the noise.

Half of each machine's nodes ran with less inlining (60, 400, 6). They needed 35% less time in C2, and when warm 10% more CPU time for each request, so the default stays.
A `slow_node_threshold` of 50 ms marked five machines within 75 s, and their rebuilds raised the p99s from about 100 ms to between 200 and 600.

**The p99 did not follow any variant.** It was between 0.6 and 11 s, and highest while a machine was marked as slow. Such a machine had lost its copies, but still coordinated 4% of the requests, and its searches took 0.3 to 0.6 s on average.
Beyond about 0.7 s the generators' 24 connections to a node are all in use, and requests then queue for seconds. So `/_ready` now fails on a slow node.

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

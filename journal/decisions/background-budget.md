# One budget for background work

## Problem

Release 0.3.0 had a feedback throttle for recoveries and snapshots, a fixed limiter for the scrubber, and no limit for merges, garbage
collections and verifications. A forced collection of a 25 GB shard read 650 MB/s, raised search p99 from 22 to 262 ms, and needed a third more
space. Separate limits also cannot say that a shard with one copy matters more than a snapshot.

## The scheduler

| option | verdict |
|---|---|
| one queue of permits in priority order | Transfers wait on the data loop and merges block threads, so they cannot share a queue. Strict priority also starves. |
| weighted fair queueing | A rebuild needs over 90% of the rate whatever else runs, which weights give only if they are extreme. |
| a low `nice` value for merge threads | Not tried. A merge takes the flush lock and the store's monitor, so a starved one would delay writes, and an unprivileged thread cannot raise its priority again. It does nothing for the disk. |
| **one debt for each class; the refill pays a thirty-second to each, and the rest in priority order** | Chosen. Both kinds of caller only ask whether their class has a debt. The same class implements bytes, CPU time and the ceiling of transfers. |

A class keeps 20 ms of credit, so that a late timer does not give its tokens to a lower class. The first version kept that credit when the rate was
lowered, and a copy under 1 MiB/s ended 2 s early; `RecoveryBudgetTest` found it.

The default of 112 MiB/s leaves a rebuild 110 MB/s after the minimum shares of the scrubber and the merges, and stays below a link of 125 MB/s.

## What pacing breaks

Making a task slow makes everything that waits for it slow. These were found by reading the code:

| waiter | answer |
|---|---|
| A shard's merges waited for its collection, which had the same thread and flag. | Collections have their own thread. |
| Commits share a pool of three threads with force merges, which now take minutes. | Nothing: a node already ran one at a time. I had added a second limit, and removed it when its test also passed without it. |
| Closing a store waits for its force merge. | It cancels it. |
| A repair waits for the merge lock, and a recovery for the repair. | Work on a damaged store is urgent. |
| A running task retains every section that the block cache evicts meanwhile. The scrubber's task was a whole store, or 100 minutes. | The scrubber has a task for each file, and a collection restarts its task every 4 MiB. |
| Writes stop when the disk is full. | A collection is urgent when the node's excess garbage nears its free space. |

A threshold on one store's share of garbage was rejected for the last row: deleting half of a shard would cross it at once, and bring back the
unthrottled collection although the disk has room.

## Slow searches

In the first traffic after a load, merges and the shared index's build took 1.3 of 6 cores while a fifth of the operations were refused. Small merges escaped the budget, because a merge is urgent in its first second.
While most searches take over 50 ms, the CPU budget is now a fifth, and that second does not count. Merges of the shards fell from 0.7 to 0.35 cores, and the build from 0.6 to under 0.3, on a host whose speed varied too much to show the effect on latency.
The deferral is bounded, because searches can be slow for lack of the deferred work. It uses latency and not queue time, since the node already samples that; expensive searches therefore cost background work a fifth of its budget.

## Space of a collection

The collector held two checkpoints for a whole round of 262,144 values, and each retained every value file. A scan of the headers for each output file
would have fixed that at a hundred times the scan's cost. Instead it scans once and closes the checkpoint. That is safe because a dead value never becomes
live again, and only the collector removes value files. A value that dies meanwhile is copied as garbage.

## The scrubber's position

It is a file name beside each store, not one position for the node: copies move, and a node-wide cursor would skip or repeat them. It is not synced or
checksummed, since any content only changes which files the current pass reads.

## The early start of large rebuilds

Starting all rebuilds at once would copy for every restart. Starting only those that would miss five minutes would help no shard under 21 GB. A copy
now starts earlier by its own duration at the budget's rate, so it cannot complete, and displace the returning node's copy, before the delay ends. The node that returns
costs at most 45 s of background I/O. After a clean shutdown it does not start early, or a rolling restart of 400 nodes would start 60 streams for each.

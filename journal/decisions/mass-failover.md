# The master's CPU time in the failover of a zone

## Problem

The simulator fails a zone and the master over in 1.8 s, but its tasks take no time. On two real machines with 1,000 copies, 0.5 s passed between the offline marks and the promotions, which share one batch.
So I decoded a state of 400 nodes and 24,000 copies in a new JVM, as a follower has it, and timed the batches that writes wait for: the term's first, the 134 offline marks with their 4,000 promotions, and
8,000 removals in three batches. They took 3.4 s of CPU time on a busy Intel Xeon. A third repetition in the same JVM still took 2.4 s, so my first guess, uncompiled code, explained only a third.

## Causes and changes

The figures are milliseconds of CPU time in that new JVM, summed over the five batches, from one run before and one after all changes. The rows were separated by timing each component.

| cause | change | before | after |
|---|---|---|---|
| The allocator examined every shard of the new term, and every affected shard twice more, although no rebuild is due for 60 s. | It waits for 2 s after such an event (`FailoverGate`), and then examines each shard once. | 1,376 | 3 |
| Each removal of a last replica records the primary's WAL position in its node. That counted as a change of the node, so all of its shards were examined again, through an index by node that each of two components built and verified. | Such a change is ignored. The routing table is scanned once for all changed nodes. | 1,220 | 353 |
| Requests: a sort of all nodes for each new owner of witnesses, and a log line for each shard. | The best three are selected without a sort, and these lines are written by another thread. | 628 | 369 |
| encoding and verifying the entries | none | 130 | 95 |

## Not built

- **A budget of shards for each batch of the allocator.** It needs no timer and has no long task. But it adds 20 to 40 ms to each batch that writes wait for, and it would delay the creation of many indices.
  The gate instead leaves one task of about 0.5 s, 2 s after the event.
- **A rehearsal of the first batch on followers,** to load and compile the code. In an empty cluster, that batch takes about 90 ms from the election, of which 44 ms load classes.
- **Removing the copies in the batch of the offline marks.** It would save a round of 0.3 s. But an idle shard would lose its second in-sync copy, and only a primary can give the WAL position that replaces it.

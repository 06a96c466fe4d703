# The messages and wake-ups of a write

[Batches of requests](request-batches.md) have since replaced the pacing of writes.

**Problem.** The target at full count is 1.0 ms and 8 packets for each operation. A node there handles about 150 writes a second in each of its three roles, so almost nothing is batched.

**Method.** Four data nodes with `--processors 3` ran `wulan bench --profile wide --listings-per-shard 500 --mix 12:5:0 --rate 900`, which is 225 operations a second for each node. CPU time and wake-ups come from `/proc`,
without the compiler and the masters. The machine was a Xeon at 2.8 GHz whose fsync took 3.4 ms. The nodes were two to five minutes old, and still compiling.

## The floor

| for each write | count | why it stays |
|---|---|---|
| messages | 4 | The request, the operation, its acknowledgement and the response. |
| packets | 6 | On a connection that is idle between calls, TCP acknowledges each last message separately. |
| wake-ups for those messages | 4 | Two of them only queue work for the next pacing interval. But a loop cannot sleep through some sockets and not through others without a second connection to each peer. |
| wake-ups for HTTP | 3 | The request, and the hand-offs to the data loop and back. |
| wake-ups for each pacing interval, which has 1.5 writes | 6 | The timer, the sync thread, three waits for the disk, and the completion. |

That is 11 wake-ups for a write, and coinciding events remove some. The lookup and the indexing on both copies need none since they are [detached](detached-tasks.md).

The time follows the cache misses more than the wake-ups. [The codecs](generated-codecs.md) take 2 µs for a write with warm caches and 48 µs with cold ones, and no other stage of the data loop has more than 2% of the node's time.

## Kept

Two clusters ran at the same time on the same 8 cores, three times for 15 s.

| µs for each operation | before | after |
|---|---|---|
| data loop | 528, 566, 611 | 450, 486, 518 |
| all threads | 2,210, 2,203, 2,172 | 2,037, 2,066, 2,052 |

On a quiet machine with 32 AMD EPYC vCPUs, 16 data nodes then ran with and without the changes, alternately, about a minute after their start. There the data loop's time includes the detached lookups and indexing.

| for each operation | before | after |
|---|---|---|
| `wide` with 300 listings a shard, `--mix 12:5:0 --rate 3400`: µs of the data loop | 703, 666, 615 | 631, 556, 595 |
| the same: µs of all threads | 2,264, 2,049, 1,897 | 2,113, 1,799, 1,917 |
| the same: wake-ups | 10.4, 10.4, 10.6 | 10.3, 10.7, 10.5 |
| the same: packets between nodes, of which 7.3 have data | 11.9, 11.8, 11.5 | 11.9, 11.7, 11.6 |
| `production-small` with 10,000 listings a shard, `--mix 200:1:0 --rate 20000`: µs of the data loop | 139, 136, 142 | 133, 131, 135 |
| the same: µs of all threads | 312, 285, 306 | 296, 289, 284 |

The totals overlap, so only the data loop's gain is established: about 10% with single writes, and 4% with bulks. The targets are missed. The searches of that run ask more than the 5 nodes that the packet target assumes.

| change | its share of the node's time before, from the profile |
|---|---|
| [Generated codecs](generated-codecs.md) | 7%, of which they remove about a third |
| A setting keeps its last parsed value | 0.7% |
| The in-sync count, the sole-copy flag and the last-copy flag are derived once for each routing, and a settled shard skips the search for changes | 1.3% |
| A message finds its copy by hash instead of in a tree | 0.3% |
| A call gets its timer only once it is overdue | under 0.2% |

## Tried and not kept

Each cluster had 4 cores of its own, and changed its variant every 0.4 s in random order for 110 s. The figures are for the loops and their pools, with a standard error of about 27 µs.
The code is in the commit "Try five ways to wake the data loop less often".

| variant | µs | time slices | with one loop for `data` and `client`: µs | time slices |
|---|---|---|---|---|
| unchanged | 1,614 | 7.5 | 1,520 | 5.1 |
| A hand-off between the loops does not end a [polling pause](runtime-tuning.md) | 1,639 | 7.4 | 1,537 | 5.1 |
| The same, and the data loop always polls every 5 ms | 1,544 | 5.8 | 1,367 | 3.4 |
| Detach tasks whatever their mean run time | 1,613 | 7.3 | 1,515 | 5.1 |
| The same, with the WAL's fsync | 1,562 | 6.5 | 1,465 | 4.3 |
| Pacing at 20 ms | 1,542 | 6.4 | 1,383 | 4.1 |

- **Each gain of 3 to 4% is bought with latency,** by delaying events until several share a wake-up. A detached fsync stops the loop for a third of its time on this disk. Under CPU pressure the loop
  already polls every 3 ms, and an operator can set `cluster.write.max_batch_delay`.
- **One loop saves about 6%,** measured on other cores than its comparison. It would limit a node to about two cores, and let a large search delay replication, which [the split](search-isolation.md) fixed.
- **I expected the two hand-offs of HTTP to matter.** Deferring them saved nothing, probably because a loop at this rate is seldom in a pause.

## Computed, and not built

| idea | result |
|---|---|
| The replica replies to the coordinator | The primary still needs the acknowledgement. Three connections then each end with an empty packet, so a write has 7 packets instead of 6. |
| Lease replies on the request's connection | It saves 30 of the roughly 1,900 packets a second for each node, and about 0.1% of the CPU time. A node with a blocked port would then keep its lease, which changes the failure detection. |
| Timers on the pacing grid | The data loop has about 80 other timers a second, whose wake-ups are about 0.4% of the node's time. |
| Indexing on the primary only with the next interval | About 40% of the searches of a busy index would then wait for it, at four wake-ups each. |

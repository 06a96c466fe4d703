# The control plane at 400 and 1,000 simulated nodes

`bin/simulate scale` runs the production code for 400 data nodes with 24,000 copies, or 1,000 with 100,000. It counts
the encoded bytes that the masters send, and charges each task's real CPU time to its node. All figures are single
runs on a shared, busy machine. Counts and bytes are exact for the seed; CPU times vary by up to 2x between runs.

## What is proportional to the change

A one-field mapping change costs 83 bytes for each node at both sizes. A snapshot is 0.29 MB and 1.2 MB. No phase
caused an election other than the one after a master's loss. That says little about real elections, because tasks take
no virtual time here.

## What was not, and each change's gain

| problem | change | before | after |
|---|---|---|---|
| A delta repeats node and boot IDs, and goes to every node. | Deflate it once, from 4 KB on. | 400 nodes, deltas sent: 551 MB to create all indices, 199 MB for a lost zone, 486 MB for a full restart | 231, 90 and 219 MB |
| Versions follow each other as fast as Raft commits. Each costs a message to every node, and a pass over the node's copies. | At least 50 µs for each node between versions. | 400 nodes, a zone returns: 387 versions, 451,000 messages, 85 ms of CPU a data node | 99 versions, 247,000 messages, 42 ms |
| The master scanned all nodes for each missing copy, and for each offline node at each reply. | Two sets, rebuilt when the nodes change. | 1,000 nodes, a zone is lost: longest master task 1,151 ms, 3.7 s of master CPU | 481 ms and 2.3 s; 640 ms and 3.4 s in a later run |

The first two changes were measured in one run. Compression changes only bytes, and creation has two versions either
way, so the 551 to 231 MB is its own gain; the other byte counts include a little from pacing. I first meant to drop
the routing records that a later one in the same delta replaces. Compression made most of that gain without changing
what listeners see, so I did not build it.

## What limits the design next

1. **Every node gets every shard's routing.** A mass event costs nodes x shards. From 400 to 1,000 nodes, that product
   grows 10.4 times, and so do the bytes: creation goes from 231 MB to 2,416 MB, and a lost zone from 89 to 978 MB. On a
   10 Gbit/s link, the latter adds 0.8 s to a zone's failover; on 1 Gbit/s, 8 s. The remedies are to relay deltas
   through followers or a tree of nodes, and to publish "node X is offline" and let each node derive the promotions.
   Short per-cluster numbers in place of random 48-bit IDs would also shrink what compression cannot.
2. **One task for one batch.** Placing 100,000 copies holds the master's state loop for 1.6 to 2.0 s, partly JIT
   warm-up; 24,000 take 0.5 s. Heartbeats have their own loop, so only other metadata changes wait.
3. **Applying deltas** was 64% of the CPU samples of a 1,000-node run, up to the loss of the zone, before the changes
   in the next section.
4. **Each version and each 100 ms tick visit all local copies** (15% and 9% of those samples). This is bounded by the
   copies on a node, not by the cluster, and was left as it is.

## Why the restart of 1,000 nodes did not finish

Two runs never completed "restart all nodes": one with a 36 GB heap reached its 30-minute limit, and one with 52 GB
nearly filled it. The guess was that 1,003 copies of the state are simply that large. A class histogram during the
restart showed otherwise: 88 million live `ShardRouting` objects, where all running nodes can hold 50 million, and in a
later run 2,334 `LocalCopies` for 1,000 data nodes. It was a leak in the simulated runtime, not in the product. A link
refers to the peer's process, and that process kept its handlers, so every stopped process kept its cluster state.

| change | where | effect at 1,000 nodes |
|---|---|---|
| Hash the received bytes of a delta, not a second encoding. Keep an index's shards in a list that is copied once a delta, not in a tree. Keep copies in immutable lists. | product | A data node's CPU for "create all indices": 190 to 110 ms; for a lost zone: 92 to 59 ms. About 264 to 188 bytes a shard. The three were measured together, and the trace hash of 2,000 seeds is unchanged. |
| A stopped process drops its message handlers and timers. | simulated runtime | None: its `Rpc` objects still held the components. |
| It also drops its lanes, and so its `Rpc` objects. | simulated runtime | Live heap at a full collection in the restart: 21 GB before, 1.7 GB at the start and 10.5 GB near the end. The run ends in 15 minutes with a 24 GB heap, and no write is lost. |

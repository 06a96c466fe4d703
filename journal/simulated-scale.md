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
3. **Applying deltas** was 64% of the CPU samples of a 1,000-node run, up to the loss of the zone. A node updates two
   persistent trees for each changed shard, and encodes the delta again to hash it (12%).
4. **Each version and each 100 ms tick visit all local copies** (15% and 9% of those samples). This is bounded by the
   copies on a node, not by the cluster, and was left as it is.

## What was not measured

At 1,000 nodes the last two phases, restarting every node and then reading every shard, did not finish, so the final
check for lost writes ran only at 400 nodes. One run with a 36 GB heap reached its 30-minute limit in the restart. A
second, with 52 GB, had nearly filled the heap and was still applying deltas when its time ran out. Each simulated
node keeps its own copy of the state, and all of them share one thread. I believe that this is the cost of the
simulation, but I have not shown that the phase ends.

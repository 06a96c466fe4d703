# Publishing deltas, and knowing when a change is acknowledged

## Problem

At 400 nodes and 24,000 copies the state is 279 KB compressed, without real mappings. Sending it on each change is
112 MB, which is 0.9 s of a 1 Gbit/s link. A one-shard delta is 95 bytes a node, 2,900 times less
(`PublicationScaleTest`). The remaining questions were how to bound the queues, and when a client may be told that no
node serves an older state.

## Flow control

| option | memory for a node that never reads | at 100 changes a second |
|---|---|---|
| a bounded queue for each node | the bound, times 400 | 40,000 messages a second, however slow the nodes are |
| **a cursor into one shared history, one unanswered message** | three numbers | batches grow with the node's round trip |

The cursor needs no timer: a lost message is repeated when the node's next heartbeat shows it behind. A frozen node
sends no heartbeat, so it is sent nothing more; in the scale test it gets fewer than 20 messages during 300 changes.
The real-process S3 test uses this to split the nodes exactly: a frozen node gets the first of two changes in its
socket and never the second. The split was observed in 20 of 20 rounds.

A wrong guess in that test: to leave a change on the master alone, I killed both followers and then sent it. It was
never logged (0 of 10 rounds), because the master had already proposed the followers' offline marks, and only one entry
is in flight. Freezing the followers first, and killing them after the master, gives 20 of 20.

## One entry in flight

Components build each batch on committed state, and its version is always the base version plus one. Voter changes
ride on the next proposal to keep that true. Pipelining would save one commit of latency under load, but batching
already holds the throughput, and components would have to undo speculative state.

## The lease needs no extra round

Confirming leadership for each heartbeat would cost a Raft round for every batch of heartbeats. Instead, the reply
carries the age of the last quorum confirmation, and the node subtracts it from its own send time.

## Half of every registered set

A partitioned node polls the data nodes of *its* version. If four nodes join a cluster of three, two cut-off old nodes
are still a majority of the set that they know. Keeping every past set would need a history in the snapshots. But nodes
are only added, or forgotten once stopped, so the sets in use are the prefixes of the registration order:
one `registeredVersion` for each node is enough, with the acknowledged version as the lower end.

The acknowledged version and the WAL positions change constantly. As state they would cost about 400 nodes x 12 bytes
x 400 receivers x 2.5 a second = 4.8 MB/s under any write load. Both only grow, so the masters exchange them outside
Raft and keep the maximum. A lost update only makes the next master wait longer.

The price of the rule is 5.6 s on metadata changes just after any node fails, even when its connection was refused:
a firewall can refuse too. Measured: 5.7 to 6.1 s from a master's kill to the next acknowledgement.

## Boot IDs instead of a boot count

An old disk that restarts a few times without a master overtakes the recorded boot count. The disk keeps its recent
boot IDs instead, and is old if it lacks the registered one. The same ID makes a join conditional, so a delayed join
of a dead process cannot replace its successor.

## The tests can fail

| disabled in a scratch change | named tests that fail | random seeds that fail, of 100 |
|---|---|---|
| the wait of one lease | 2 | 97 |
| comparing a witness's version | 0 | 15 |
| the allowance for clock drift | 0 | 2 |
| earlier registered sets | 1 | 1 |
| the confirmation age | 0, then 1 | 0 |

The last one survived at first: check-quorum ends a running leader's term within the drift allowance. It takes a
leader that is paused, deposed and then woken, which is now a named test.

# Late, slow and failed nodes

## Problem

Release 0.1.0 evicted 84 to 106 running nodes when 400 cold processes got traffic, and did nothing about one node whose
fsync took 1 s. Both had one cause: it knew only "answers" and "does not answer". A primary reported a replica whose
acknowledgement was 1.6 s late, and three reports evicted the node, although its heartbeats were on time.

The simulator had not shown this, because its tasks took no time. With a `CpuModel`, each loop runs one task at a time for a
drawn duration. My first parameters (5 ms a task) made writes take 1.5 s and evicted nobody: a loop is reported only once its
queue grows without bound, while the control loop, with a few tasks a second, stays on time. `SlowNodeScenarioTest`, with 12
data nodes and 200 writes a second:

| | old detector | new detector |
|---|---|---|
| 4 nodes at 15 ms a task, for 30 s | 4 evictions, 3 red shards | no eviction, no red shard, 1 node marked slow |
| all restarted, half of them 400 times slower at first | 1 eviction | none |

## Telling late from failed

| option | verdict |
|---|---|
| The master refuses removals beyond a limit | Rejected on paper: 12,000 primaries would repeat their requests ten times a second, just when the master is short of CPU time. |
| A data loop has failed if its timer is 5 s late | Rejected: in the starved runs, writes waited 20 to 30 s behind queues whose loops never stopped. |
| **The primary pings the silent node on the control lane, and waits if the answer says that it is late** | Chosen. It needs no master. |
| **A data loop has failed if it starts no task for 5 s** | Chosen. It costs one unsynchronized increment for each task. |

A second path to the cascade appeared when other changes shifted the test's timing: two starved nodes were evicted for an fsync
that had been "pending for 6 s". The disk had finished at once, and the callback that stopped its timer was in the loop's queue. I had
first blamed my own pings. The timer now stops on the disk's thread.

The cost is that writes now wait for a late node beyond the limit of slow nodes, where 0.1.0 moved on after 2.8 s.

## What happens to a slow node

Marking it offline would also end the shards of which it has the last copy, and delay every refresh by its lease. So it stays
online with a flag, and only copies with an active partner leave the in-sync set. The rule for last copies then needs no code.

- A hand-over drains the primary's writes within 1 s, which a node with a 1 s fsync never does. The master promotes directly.
- It does not remove the slow copy in the same step, because the promoted node could have died unnoticed. The new primary does.
- A node without copies does no fsync and would seem to have recovered, so it syncs a file of its own once a second.
- Nodes report their own delay. For lossy links and for more slow nodes, see `more-slow-nodes.md`.

## Reports that outlived their partition

With CPU starvation among the random faults, about 1 seed in 1,500 evicted a healthy node half a second after all faults had
ended, and kept it out for 10 s. A report was an event, which the master believed for 10 s. Now each heartbeat lists the peers
whose pings are unanswered at that moment, and the master keeps no pair. The quarantine ends when the list does, so a lasting
partition no longer lets the node rejoin every 10 s either.

A node that returns from an eviction for silence gets 12 s in which pairs do not count, because TCP's backoff can keep its
other connections down for that long. That is argued from the 10 s user timeout, and tested only in simulation.

## A blocked transport port

Heartbeats and their replies used the connection that the node had opened, so they worked while nobody could connect to it.

| option | verdict |
|---|---|
| Fall back to accepted connections, with a TCP user timeout of 2 s | Rejected: a node that never sends to the blocked one has no such connection, and the timeout also ends the connections of a paused receiver. |
| The master opens a test connection to every node each second | Rejected: 400 connections a second, with TLS. |
| **The control lane sends only on connections that it has opened** | Chosen. The replies then pass the node's port, and the existing rule for a node that hears no reply applies. It doubles the control connections. |

The test found two more faults. The blocked primary could still get its removal announced over the state lane, and became the last
copy; the master now refuses that while the node's heartbeats show no new reply. And it rejoined on a reply from before its eviction.

## Handing over the mastership

A node without an answer from the leader already sends heartbeats to all masters. Only then do the masters ping every node and
compare their counts, so a healthy cluster pays nothing. The hand-over needs strictly more nodes for 3 s. In a model of three
masters and four nodes, "reaches a node that the leader does not" cycled in 3,030 of 4,096 reachability matrices, and this rule in none.

# The control plane on hosts whose noise moves

## Problem

On 400 nodes whose hosts lost up to half of their CPU time, 0.4.0 had 330 slow marks and 25 evictions of running nodes in 25 minutes, and a zone's failover took 14 s.
A rehearsal on 80 such nodes, before these changes, had five early marks of single nodes that rejoined within 0.7 s. It moved or rebuilt 1,530 copies in four minutes of overload.

`bin/simulate noise` models such hosts: all processes of one pause together, its packets are delayed and lost, and its level changes about once a minute. The parameters are guesses, and tasks take no time.
So it counts messages, marks and copies exactly, but **copying and lease traffic cost nothing in its latencies.**

## Changes, each with its own effect

The figures are from `NoisyHostScenarioTest` and `SlowCopyScenarioTest` in virtual time, before and after. A bound stands where the test asserts one.

| change | before | after | cost |
|---|---|---|---|
| No mark before 1.7 s while most of a host is silent | a first pause of 0.7 s evicts the host's nodes | none up to 1.49 s | The writes of a failed host wait about 2 s. |
| A silent zone is marked after 1.5 s regardless of lateness | longest write 3.6 s after one pause of its hosts | below 2.3 s | Three hosts that form a zone and pause together for 1.5 s are evicted. |
| The cluster's lateness is that of a quarter of its nodes, not a tenth | a frozen node was marked after 1.7 and 1.8 s in the noise runs | 0.6 and 1.0 s | A host that turns noisy profits less from the others' history. |
| Before an early mark, ask on the state lane whether the node renews its lease | three losses of one packet evict a node | none | two messages for each stalled connection, every 0.2 s |
| An early mark takes 0.9 s after a reported delay | a pause of 0.75 s evicts a starved node | none | 0.3 s more for such a node's writes if it is frozen |
| Suspend lease fallbacks that the voters outrun | 171 requests a second for each node, with a delay of 20 ms | below 50 | one gap of a lease if the masters then fail |
| The offline mark assigns the WAL witnesses | one more request to the master for each shard, before its removal | none | Idle nodes get witnesses too. |
| Slow hosts keep their copies, from the third in 10 minutes or in a starved cluster | 530 and 380 new copies in the noise runs | 204 and 138 | Their shards' writes wait for them, for up to 2 minutes. |
| A slow copy is removed after 2.5 s without an answer to pings | longest write 5.7 s in the noise run that froze a slow host | 3.9 s | |

Four further changes were not measured by themselves: the sustained interval of 200 µs for each node between versions, reconciling only the copies that a version affects, fewer pings of a peer that is known to be late,
and exempting the shard outcomes of snapshots from the required version. The first bounds 400 nodes at about 12 versions a second instead of 50, and each version cost a node about 1 ms.

The lossy link of `SlowNodeScenarioTest` then took 27 s to be marked, because a delay had to recur on all three paths at once. It now has to recur on two, and to occur on the third.

## All changes together

    bin/simulate noise --hosts 15 --indices 4 --congested-percent 12 --seed 1   # and 2

These runs have 120 data nodes in the earlier layout, and lack the rules for starved nodes and for lossy links. The first five rows are for 180 s without a fault. No request failed and no shard was red in either version.

| seeds 1, 2 | before | after |
|---|---|---|
| lease requests for each node and second; the minimum is 33 | 70, 80 | 34, 35 |
| state versions | 480, 368 | 244, 189 |
| slow marks | 40, 32 | 40, 32 |
| write p90, ms | 350, 326 | **405, 349** |
| write p99, ms | 1,049, 1,091 | **1,132**, 1,084 |
| evictions of running nodes, in all phases | 1, 0 | 0, **1** |
| frozen host: longest write, s | 2.0, 4.2 | **3.9**, 3.5 |
| frozen zone and master: last offline mark, s | 2.8, 9.7 | 2.0, 2.2 |
| the same: longest write, s; up to 2.6 without a fault | 3.3, 4.9 | **4.0**, 3.7 |

The host of seed 1 was marked as slow, and had lost its copies in the earlier version. Keeping them trades write latency, which this model shows, for the CPU time of copying, which it does not show.
The evidence for that trade is from real machines: a drain of 1,852 copies tripled the p99 on 400 nodes, and the rebuilds of five hosts raised it from 90 ms to between 200 and 600 ms on 200.

Real processes were stopped with SIGSTOP: three masters and 18 data nodes on nine loopback hosts, with only the C1 compiler, 50 writes a second and four cores of a shared machine. Each version ran twice: first on a disk, and then on tmpfs in the opposite order.

| longest write, s | before | after |
|---|---|---|
| no fault | 1.51, 1.01 | 1.22, 0.24 |
| one node frozen | 3.37, 2.94 | 2.72, 1.41 |
| one host frozen | 5.68, 3.28 | 3.36, 3.04 |
| a zone that has just paused for 1 s, and the master | 6.78, 3.44 | 4.36, 2.84 |
| *evictions in two host pauses of 1.4 s* | 1, 1 | 0, 0 |

## Rejected

- **Failing over a silent host after 0.6 s without an offline mark.** It meets both the target of 1.2 s and the one against evictions, but only by name: each pause would take the host's copies out of sync.
- **No early mark at all for a starved node.** On any busy machine, the writes of a frozen node would then wait 1.8 s.
- **Replacing slow lease witnesses.** Each replacement is required of every node, and the noise moves on. Only new witnesses avoid slow nodes.
- **WAL witnesses in three zones,** so that the loss of a zone leaves a write quorum. One would share the owner's zone, whose disks can be rolled back together.
- **A longer lease,** which would halve its messages. Every failover would wait for it.
- **Merging the versions that a lagging node has missed.** Listeners and the simulator's checks rely on one version for each call.

## What stands in the way

- A node still sends 30 lease requests and 2.5 heartbeats a second. On the 80 nodes, the control threads took 1.4 cores.
- Pings, probes and relayed messages are now about 45 messages for each node and second in the noise runs, against 68 for leases.
- After the rehearsal's power loss, nodes joined 22 to 42 s after the election, and the promotions trailed the joins by up to 20 s. The master promotes a copy once both nodes have reported it, so I attribute that time to the nodes' start, without a profile.
- Calls to a paused node that are reported as lost did not fail a request in any of these runs. They can while no master is known, because a search then tries each copy only twice.
- **A silent host cannot meet the target of 1.2 s.** For 1.5 s, every other node observes the same as in a pause, and a write that ends earlier has left the paused copies out. So its writes wait for 1.5 s and a failover, unless pauses cost copies.
- A silent slow node could be removed after 1.7 s instead of 2.5 s. That was not built: such a node pauses often, and each removal leaves a shard with one copy.

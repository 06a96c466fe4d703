# Failure detection: 1.5 s without false evictions

## Problem

A frozen node must be marked offline in about 1.5 s, and a killed one at once. But on saturated CPUs, or while hundreds
of JVMs start, healthy nodes are late by that much, and each eviction adds recovery work that makes others late.

## Options

| option | verdict |
|---|---|
| A longer timeout for the first 15 s after a join | Rejected without a trial: a node that freezes soon after a restart misses the target, and saturation can start at any time. |
| Evict on any closed connection | Rejected: the close of an old process's connection can arrive after its successor has joined. The master reconnects, and evicts on the second failure, which for a killed process is one refused connect later. |
| **1.5 s plus twice the recent lateness**, of the node or of a tenth of the cluster | Chosen. Saturation shows as late heartbeats before it shows as missing ones, and a quiet cluster keeps the short timeout. |

The detector counts ticks of the master's control loop instead of time, so the master's own pauses cost nothing, and a
starved master is slower to evict. A node joins only after it has caught up, which is also after the worst of its JVM's
start.

`slow-nodes.md` describes how the following rule was later changed. A node in three failed pairs is quarantined, but only if both ends of each pair sent a heartbeat after the report and
neither was overdue in the last 5 s. Otherwise a node would be blamed for three dead peers, or quarantined for 10 s
after a pause of one.

## Measurements

Real processes, on a machine shared with other work.

- 32 kills and freezes in a cluster of 7 gave exactly 32 offline marks. The times are in `docs/internals/control-plane.md`.
- 48 JVMs started at once on 4 cores: no eviction. Creating 2,400 copies there beside 32 busy loops: no eviction, no
  election. I did not run these with a fixed timeout, so the gain of the lateness term by itself is shown only in
  simulation (`growingHeartbeatDelaysExtendTheTimeout`). 400 real JVMs were not tried here.
- The slowest replacement of a frozen master took 2.9 s, too near the 3 s target. The logs showed up to 0.7 s between
  the campaign and the first heartbeat reply, with several serial fsyncs on a busy disk, and the election timer added up
  to 0.35 s of jitter. Followers now time out in the order of the configuration, 150 ms apart, without jitter, and a
  witness mark takes one fsync. Together these took the median and the worst of 8 runs from 2.0 and 2.9 s to 1.6 and
  1.7 s for a freeze, and from 0.43 and 0.81 s to 0.09 and 0.38 s for a kill. The other load on the machine also
  differed between the two series, so part of that may be noise.
- Idle CPU at 48 nodes (C1 only, cold): 1 to 3 ms a second on a data node's control thread, and 37 to 57 on the
  master's. Passing up-to-date heartbeats to the state loop once a tick, instead of one by one, took that loop from
  15.3 to 7.6 ms a second, and made no measurable difference on the control loop (single runs).

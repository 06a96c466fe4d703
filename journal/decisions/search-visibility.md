# A search sees every acknowledged write

## Problem

In 0.1.0 each copy refreshed on its own 20 ms timer, and a replica learned of a commit from a later
message. Polling after a delete, 32 and 73 of 299 documents vanished from search and then came back,
without any fault. With today's history checker, 12 s of load on 0.1.0 give 95 violations in 519 searches.

A second problem had the same root. A copy searched under a read lease that needed every in-sync copy's
confirmation. Without a master, one dead data node made the surviving copies of its shards unsearchable.

## Options for two copies

These were compared in a bounded model, not measured.

| option | cost | primary dead |
|---|---|---|
| The search waits for the commit notice | most searches of 100 shards wait (estimate) | the replica blocks until a failover |
| The notice precedes the acknowledgement | two messages and a round trip for each write | the replica serves |
| **The replica commits at its own fsync** (chosen) | the two fsyncs run in series | the replica serves |

The primary fsyncs, and then sends the operation with a *commit limit*: what every other required copy has
synced. Commit notices and lease rounds are gone, so a write is one message each way, and an idle shard
sends nothing.

The rule needs two more conditions. A copy is added only with everything that any commit limit has
announced, or its promotion could discard a write that a replica has shown. And a copy that was out of sync
is added only after it has refreshed what it missed, because it may never have seen its own removal.

## What a search waits for

The model has a search wait for its copy's commit point. Under a bulk load that is up to 20,000 operations.
Only what a copy has *reported* can be acknowledged, so a search waits for that, and a searched copy reports
a backlog of more than 128 KB only as it indexes it. The writer of a large request waits instead of the
buyers. A copy without a search in 30 s reports at once, so that an initial load and a catch-up keep their
pipeline, and a joining copy does not delay writes.

## The state lease instead of the read lease

A copy serves while its own node has the state lease, and a state in which it is in sync. A refresh after a
removal cannot use a timer on the primary: the removed copy can renew its lease for any length of time by
polling nodes that lack the removal. So the refresh waits for the acknowledgement of that state version. The
price is that refreshes time out while most data nodes are offline; 0.1.0 completed them after 5.6 s. A node
asks for the acknowledgement at the removal, so that a later refresh needs no master.

## Measured

Three data nodes with 1 GB and 2 processors each, on a 32-core virtual machine that other work kept at a load
of 15 to 100. Runs alternate between the commits before and after the change. The noise is large.

| `wulan bench` | figure | before | after |
|---|---|---|---|
| `market`, 5,000 listings a shard, 1,500/s | CPU s per 1,000 operations | 2.04, 1.99, 1.83 | 2.03, 2.11, 1.68 |
| | search p99, ms | 26, 16, 20 | 18, 14, 52 |
| | write p99, ms | 47, 36, 40 | 41, 39, 103 |
| `wide`, 1,000/s | CPU s per 1,000 operations | 2.39, 2.18, 2.43, 2.32, 2.55, 2.12 | 2.24, 2.27, 2.25, 2.23, 2.61, 2.04 |
| | search p50, ms | 3.2, 10.4, 3.6, 6.5, 3.4, 5.6 | 6.9, 7.6, 7.5, 5.2, 9.3, 8.7 |
| | search p99, ms | 43, 63, 18, 16, 13, 14 | 32, 22, 20, 18, 65, 19 |

The CPU cost did not change measurably. The median of a search of 20 shards probably rose by about 3 ms on
this overloaded host, because a search that arrives just after a commit waits for two thread wake-ups. That
was not separated from the noise. Indexing a small batch on the data loop would remove the wait, once
indexing never reads the disk.

Two fsyncs in series, as the median write latency in ms at 300 writes/s. The slower disks are this one with a
preloaded library that sleeps in each `fsync` and `fdatasync`; no real slow disk was available.

| fsync | before | after |
|---|---|---|
| this disk, 1.4 ms | 13.1, 11.7, 15.9 | 14.7, 13.2, 30.5 |
| 5 ms more | 17.3, 19.2, 19.2 | 25.2, 33.3, 27.9 |
| 20 ms more | 56.6, 48.6, 92.2 | 102.9, 85.0, 103.9 |

The second fsync costs 1.5 to 2 times its own duration, because a record first waits for the running one. A
disk that needs 20 ms cannot meet a write p99 of 100 ms.

## What went wrong

- **Searches queued behind other indices' bulk requests.** The small batches that searches wait for ran in
  the write pool. While another index was loaded, the median search took 36 and 43 ms, against 7 and 16 ms
  before the change. In a pool of their own it is 12 and 17 ms.
- **A dead copy's removal used to be a side effect of its lease.** Without lease rounds, a restarted shard
  that waits for an unreachable copy needs another trigger, so a blocked search is reported to the primary.
  Reporting only the first one failed when that message was lost.
- **Refreshes exposed a fault in the acknowledgement.** The earlier identities of a machine whose disk was
  replaced counted as offline nodes again when their successor went offline. 3 of 5,000 seeds then never
  acknowledged a version.
- **The write pacer's probe stopped working** at the new latency. See [write-path-cpu.md](write-path-cpu.md).

## Do the tests notice?

Each rule was removed in turn. The random runs alone would miss three of them.

| rule removed | scenario tests that fail | random seeds that fail |
|---|---|---|
| The search waits for its store | 6 | 21 of 32 |
| The acknowledgement waits for each copy's report | 4 | 20 of 118 |
| The commit limit covers the other copies | 2 | 21 of 78 |
| An added copy holds what was announced | 1 | 1 of 400 |
| An added copy has refreshed what it missed | 1 | 0 of 400 |
| A copy serves only in an established term | 1 | 0 of 400 |
| A search needs the state lease of the copy's node | 1 | 0 of 400 |
| A refresh waits for the removal's acknowledgement | 4 | 21 of 377 |

# Catching a copy up from the store

## Problem

In release 0.1.0, a copy that was behind the primary's WAL received the whole shard again. A node keeps 256 MiB of WAL, which
held 6 s of updates to 150 KB listings at the target's peak. A review on real processes found three consequences:

- Four 25 GB copies completed 76 file copies in 240 s under writes, and none came back in sync. Each round read every local file
  again, which took longer than the WAL lasted.
- A restarted node received all 60 copies at once beside its old files, and filled its disk.
- The source unpinned its commit after 120 s without a chunk request, so a copy whose verification took longer never started.

The simulator had missed all three, because its stores had no size and took no time. They now have a size and a read rate, and the
disks have a capacity. `ShardStoreContract` runs against the simulated and the real store.

## Options

| option | outcome |
|---|---|
| Keep the WAL for as long as a copy is away or recovering | One WAL serves all shards, so one slow copy would retain the writes of the whole node, and lengthen its restart. Used only within a limit, for the last step. |
| The target logs the live stream during a file copy | Ends a rebuild, but a short absence still costs the whole shard. Not built. |
| Compare files, and send the differences | Copies merge independently, so they share almost no index files. Not built. |
| **Send the latest version or tombstone of each changed document, from the store** | Chosen. It costs what has changed, whatever the length of the absence. |

The changes have gaps, so a part of them is no state that the primary ever had. The target therefore commits once, at the end, and an
interrupted catch-up starts again. Committing parts would need a second position in every commit, which every comparison of logs would
have to understand. A store that has dropped a tombstone cannot describe the deletion, so it refuses, and the copy receives files.

## Why a recovery ends

Each of four mechanisms closes one way in which it does not. Each has a test that fails without it.

| without | what happens | test in `CatchUpTest` |
|---|---|---|
| a lease on tombstones | With a short `gc_deletes`, a merge during the file copy forces another file copy. | `leaseKeepsTheTombstonesThatFollowAFileCopy` |
| a lease on the WAL, up to four times its length | A catch-up that takes longer than the WAL lasts needs another one after it. | `leaseKeepsTheWalForTheEndOfACatchUp` |
| two bytes past the throttle for each byte written | The throttle's floor of 16 MiB/s can be below the write rate. An unthrottled catch-up would ignore the operator's ceiling instead. | `catchUpIsShorterThanTheAbsenceUnderWritesAtAnyThrottle` |
| backpressure on the shard's writes | An import saturates the primary, and the copy indexes no faster. | `importThatOutrunsTheCopyIsSlowedUntilTheCopyIsInSync` |

The first design of the backpressure compared the lag between windows of 10 s. A token bucket of 20,000 operations needs no windows,
and a shard at the target's 5 writes/s would take over an hour to empty it. The first version of its test passed without it, because
the copy lacked most of the shard and received files.

No timeout limits a transfer. The source answers a request that is not ready with "pending" after 2 s, and the target asks again. The
source drops a transfer only when the target's process has been silent for 30 s. The first version also restarted a whole catch-up
after one lost reply, because a lost call fails as a disconnect and not as a timeout; it now repeats the call.

## Measured

Two data nodes on a busy shared machine held 8 shards and 6,000 listings of 150 KB (900 MB on each), at 150 writes/s: 74% price
updates, 24% replacements and 2% deletes. One node was away. Each row is one run, and both copies were equal afterwards.

| build | absence | values replaced | received | green after the start |
|---|---|---|---|---|
| 0.1.0 | 30 s | 149 MB | 1,079 MB | 14.6 s |
| catch-up, with price updates sent as whole documents | 30 s | 147 MB | about 500 MB | 14.0 s |
| catch-up, with patches | 30 s | 141 MB | nothing from the store: the WAL reached back | 4.6 s |
| 0.1.0 | 75 s | 319 MB | 1,210 MB | 10.1 s |
| catch-up, with patches | 75 s | 323 MB | 336 MB | 7.3 s |

The shards were small, so 0.1.0 also finished. Its bytes grow with the shard, and a catch-up's only with the changes. Copies of 25 GB
were not measured.

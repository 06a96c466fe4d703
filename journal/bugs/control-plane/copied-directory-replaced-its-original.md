# A copied data directory replaced its original

**Found by** a code review. A copy of a directory that starts at a new address while the original is offline looks like a node that has moved.
The simulator showed three effects for a shard with one in-sync copy.

| effect | cause | fix |
|---|---|---|
| A paused original resumed and acknowledged a write after the copy had been promoted. The write was lost. | The witnesses stored its WAL position after the copy had read them. | A read stores a fence, and the witness refuses positions from state versions before the reader's join. |
| The copy was promoted while the isolated original still had its state lease. | A join was taken as proof that the earlier process had ended, which holds only at the same address. | A join at a new address waits until the offline mark is acknowledged, for at most 10 s. |
| The returning original, the only holder of an acknowledged write, was told to empty its directory. | The process that came second was taken for the copy. | It is told to keep its directory, and joins once the copy has stopped. Nobody is told to empty a directory while the comparison is open. |

**What remains.** The copy still joins. If it lacks no write that another machine has heard of, all disks are the same as after a move, so
only a ban on every move after a crash would refuse it. If it lacks an acknowledged write, the other in-sync copy or the witnesses show that before
its shard serves, within the limits in `sole-copy-on-a-rolled-back-disk.md`. The timeout of the wait was
replaced later; see `copy-joined-beside-a-leased-original.md`.

**Cost.** A node that moves after a crash joins up to 10 s later. A crashed sole copy waits for one more fsync on its witnesses. Format version 3
adds the fence to `WalMark.Read` and to `witness/wal-marks`.

**Tests.** `CopiedDirectoryScenarioTest`.

# A sole master missed that its disk was old

**Found by** a code review, and reproduced in simulation. A sole master restarted on a backup, and nodes served without an acknowledged index.

**Cause.** Two timeouts. A commit waited 100 ms for a witness mark, and a restart waited 5 s for the witnesses. A master whose `--masters`
listed more addresses than its log had voters also ignored a mark past its disk.

**Fix.** A commit needs the mark on one witness, unless none answers a read, which needs no fsync. A restart reads all witnesses without a timeout.
It finds one that has moved by its heartbeats, and skips one whose disk is empty or corrupt. Forgotten nodes leave the set.

| alternative | why not |
|---|---|
| a write quorum, as with three masters | After most data nodes fail together, the master could not mark them offline, and health would stay green. |
| a read quorum | It can miss the only witness that has the mark. |
| no commit without a witness | In a cluster of two machines, the failure of the data node would stop the writes on the master. |

**What no design detects.** If no node that the old disk names has stored anything since the backup, all that the master can ask is
the same as after a crash at the time of the backup. That is so on one machine, and when no witness was reachable. Such changes are no longer acknowledged; see `acknowledged-without-a-mark.md`.

**Cost.**

- A restarted sole master is not elected while one of its witnesses stays away. An empty node at that address or `force-master` ends the wait.
- Nothing commits while every reachable witness has a stalled disk.
- A commit waits up to 1.1 s while all witnesses are silent and not yet offline.
- The restart rule needs format version 3, because a log of 0.2.0 can name a forgotten witness.

**Tests.** `SoleMasterTest`. Its `currentDiskWaitsForAnAbsentWitness` shows the intended wait, and `oldDiskWaitsForTheOnlyWitnessWithTheMark` the loss that the wait prevents.

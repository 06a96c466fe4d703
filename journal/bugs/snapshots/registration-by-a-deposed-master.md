# A deposed master listed a deleted snapshot again

Seed 29728 of the simulator ended with "a deletion has not ended". The root listed snapshot 78 as running, with sequence number 6,
although the cluster had registered it as number 2, committed it and deleted it.

The first master had queued the registration and was deposed. Its task ran after the deletion had removed the entry, so it added a new one.
The supervisor marked the repository for a cleanup after such a late step, but on the deposed master, which runs none. The elected
master saw no change of the cluster state. The entry stayed until the next snapshot, deletion or election.

| option | result |
|---|---|
| The master starts a cleanup when it gets the late `RecordRegistration`. | It misses a deposed master that stops after its write. |
| The root keeps the run IDs of deleted snapshots, and refuses them. | It changes the root's format, and the list needs a bound that no pause exceeds. |
| The elected master reads the root with its poll of the owner token, every 20 s. | Chosen. It costs one read for each poll, and covers every late write. |

`RepositoryFaultScenarioTest.deletesASnapshotThatADeposedMasterRegistersAfterItsDeletion` fails without the poll.

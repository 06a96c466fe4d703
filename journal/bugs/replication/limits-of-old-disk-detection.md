# Where availability and the detection of old disks conflict

Code reviews and the simulator had listed these cases. Each was reproduced in simulation, and each has a test that is expected to
fail, in `ControlPlaneKnownIssuesTest`. In each, the running nodes see the same in a harmless
history as in one with a loss, so acting would lose data in the second.

| case | harmless history | history with a loss that looks the same |
|---|---|---|
| Masters A and B of three, which are the only data nodes, fail at once, and A returns. No master is elected. | A's disk is current. | A and B committed an entry without C, and A returned on an earlier disk. Requiring each mark on C too would stop all commits while C is down. |
| One master and a write quorum of witnesses are down. Nothing commits. | The two masters keep their disks. | They commit, and one returns on an earlier disk while the other is down. A read quorum of witnesses has no mark, so it forms a quorum with the third. |
| A copy of a directory starts at a new address while the original is offline, and joins. | The node has moved. | The original wrote after the copy, and stopped before it reported that. Refusing would forbid every move after a crash. The copy's shards are promoted only by the rules for restarted copies. |

`MasterMajorityTest` runs the first two histories with a loss. In the second, the commit and the later election share only the old disk, so
one of the two must wait in any design. The first is the same with three machines: a commit by A and B, and an election by A and C, share only A's disk.
Falling back to plain Raft after a timeout would only move the loss to a longer outage. A master that waited to commit logged only that a write was stalled. It now names the
witnesses and voters that it waits for, as a restarted one does. Health names the node of a red shard.

See also `unwritten-shard-stayed-red.md`, `sole-master-on-an-old-disk.md`, `copied-directory-replaced-its-original.md` and `slow-nodes.md`.

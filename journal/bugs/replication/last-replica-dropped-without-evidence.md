# The last replica was dropped without evidence of the primary's log

**Found by** a code review of the witnesses of a sole copy, and reproduced in simulation.

**How it showed.** A primary crashed while its last replica left the in-sync set, and restarted on a disk that lacked less than a heartbeat of
writes. It was promoted, and acknowledged writes were lost.

| cause | fix |
|---|---|
| The master dropped the replica on its own, after a move, a lower replica count or a failed store. The primary had stored no mark yet. | The master marks that copy as retiring. The primary removes it with a request that carries its WAL position. |
| `forget` did the same while the crashed primary was still online in the state. | The request is deferred until the primary has removed the copy. If the primary goes offline first, it needs `--accept-data-loss`. |
| A primary asked for a removal, the replica recovered, and both committed more before the master executed the request. The position in the request did not cover those writes. | The primary gets its witnesses first, and commits need a mark until the next epoch. |

| alternative | why not |
|---|---|
| drop at once, and refuse to promote a copy that has stored no mark | A plain crash in that window would need an operator. |
| witnesses for every primary in advance | A shard that loses its second copy during an outage would wait for witnesses that hold no mark of it. |
| no commit while a removal is undecided | A replica that stalls for some seconds during a master outage would stop the writes until a master returns. |

A damaged copy still leaves at once, because it is the shard's one bad disk.

**The simulator's exemption** counted a witness as bad if any file of it had ever been damaged. It now counts only a fault that can destroy marks, and only for the
processes that had witnesses at that time.

**Cost.** Dropping a last replica takes one more state version, and the first such removal of a process takes another. `forget` waits for those. Format version 3 adds
`ShardCopy.retiring` and `WalWitnessRequest.Assign`, so the fix applies once an upgrade is finalized.

**Tests.** `LastReplicaScenarioTest`. Each of its five tests lost a write before the fix.

# A shard that was never written stayed red

**Found by** a code review. A new shard's only copy was assigned to a process that had died unnoticed, and the node returned on an old disk. The empty shard
was red until `accept-data-loss`.

**Cause.** The master could not tell this from a process that had acknowledged writes and died before its next heartbeat.

**Fix.** A sole first primary on another node than the master is *unconfirmed*. It commits nothing until the master has executed a request of its own, which
clears the flag. An unconfirmed copy is therefore promoted on an old disk.

Asking the witnesses whether the process had stored any mark was rejected. A cluster's only data node can commit without marks, and data nodes that are all
restored from one backup would have started an empty shard in place of a written one.

**Cost.** One more state version when an index without replicas is created. Its first write waits for that, so also for a master that fails just then.
Format version 3 adds `ShardCopy.unconfirmed`.

**Left.** A shard whose process has confirmed it, or is the master, can have taken writes, and still waits for the current disk (R38).
The same holds for a restored shard whose node is lost before it has a replica. A later review weighed these options, and built none:

| option | verdict |
|---|---|
| Confirm at the first write, instead of at the start | The first write of each such shard would need a master. A master outage is far more common than an old disk under an empty shard, and healthy shards are promised to need no master. |
| Confirm with the master if it answers, and otherwise with the witnesses | It keeps both promises, but marks are per process, so it needs a new witness record. A lost node must also be fenced on those witnesses, and a restore must outlive its completion. |
| Take the lack of any mark as proof | It covers only a process that has written to no sole copy at all. |

Without one of the first two, the masters see the same messages whether or not a write was acknowledged. No data is at risk: the operator deletes the index, and creates or restores it again.

**Test.** `NewShardScenarioTest`.

# A search missed an acknowledged write that added a field

**Found by** two independent tests, of recorded histories and of answers. With 20 to 80 ms of latency from the master to one
data node, a `term` query on a new field returned no hit and no failed shard, and a sort on it failed on some shards.

**Cause.** Each shard took the index metadata before or when its own reader was acquired, and the node compiled the search with
that of its first shard. Only the written shard had waited for the new mapping. The coordinator also assumed that every copy
would repeat a 400, although a node without the written shard need not have the mapping yet.

**Fix.** A node reads the state after its last reader, for all shards. A context uses the newest mapping of its shards. Each
response names the node's state version, and shards that were refused with an older version than the round's highest are
searched once more, by a node that has that version. A barrier at the master for each 400 was rejected, because bad
searches would load the master.

**Cost.** Two droppable components in format version 3; before an upgrade is finalized, the refusal is not repeated between nodes.
An invalid search of a point in time is run twice.

**Tests.** `SearchConsistencyTest`.

# A job selects dependent matches once

The matches of `knn`, `fuzzy` and some other queries depend on the other documents of a shard. A job listed its matches once for each stream, and again whenever a list was lost,
idle or too large. So a delete by query with 200 matches deleted up to 342: its own deletes made further documents match. No option below was timed.

| option | verdict |
|---|---|
| Refuse such queries in jobs | It breaks programs that delete by a fuzzy query, although one selection is well defined. |
| Hold a point in time for each shard | It bounds the memory of the list. But it is lost with the node just as the list is, and it pins segments for as long as a throttled job runs. |
| Store the selected IDs in the shard | It survives a failover, but needs a new replicated record of unbounded size. |
| One stream and one list in memory, or a 409 | Chosen. It needs no format. |

- The owner's position does not prove that nothing was written, because a lost batch can have run. A write by query therefore reads the shard's cursor before and after its search.
- The list of a completed stream stays as an empty one. Without that, a new owner, or a lost last response, would end a finished job with a 409.
- A reindex follows the same rule, although it cannot change its own matches, because clients can.
- If the very first batch is lost and then arrives after a second search, that batch comes from the first selection. Both selections precede every write of the job.

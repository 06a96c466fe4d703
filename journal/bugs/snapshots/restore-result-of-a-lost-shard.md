# A restore reported success although a shard was lost

**Found by** an independent test of the operator's tools. A node was killed after it had restored a shard and before that shard had a replica. The response had
`"failed": 0`, and the index was red. The same test found that two aliases that are renamed to one name were merged silently.

**Cause.** The response waited only for each shard's outcome, which is final.

**Fix.** If a restored shard has no active primary, the response waits ten seconds for a failover, and then names the shard as failed. It is not restored again by
itself, because it can have acknowledged writes that return with its node. Two aliases with one new name are a 400.

**Cost.** None.

**Test.** `RestoreResultTest`.

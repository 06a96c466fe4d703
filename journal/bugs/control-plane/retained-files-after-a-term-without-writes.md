# Two crashes with intact disks left files waiting for an operator

**Found by** an independent test of the core.

**How it showed.** A primary crashed with an operation that it had logged but not replicated. Its replica was promoted with proof, removed it for a get,
crashed before any write, and restarted in a new history. The first node then kept its files as possibly acknowledged, and the shard had no replica until
`accept-data-loss`.

**Cause.** `FileRetention` discards a tail if the first later term, which lacked it too, is in the same history. It took that term from the primary's log,
where a term without operations leaves no trace. So it found the new history's term.

**Fix.** A primary that becomes the only in-sync copy before it has logged an operation has the master record its term and the end of its inherited log.
`FileRetention` considers that term too. Every later copy descends from that primary, so no later term can have committed the tail. A no-op at each
promotion would do the same, but would take a sequence number and an fsync in every failover.

**Cost.** A few bytes in the routing of such a shard, from format version 3 on.

**Test.** `FileRetentionTest.tailThatAPrimaryWithoutWritesLackedIsTruncated`.

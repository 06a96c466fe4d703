# A queued commit delayed the writes of a new term

An independent test at scale flushed many shards, wrote one document to a shard whose primary had changed earlier, and searched. The search failed
that healthy shard after waiting for the write to be indexed.

A commit's metadata had the terms that were known when the commit was queued, and a commit includes whatever is applied when it runs. So no operation
of a later term was applied until the commit had ended. The store now asks for the metadata after it has determined the commit's operations, and
`StoreDriver` publishes each batch's terms before the batch is applied. It costs nothing, and the metadata's format is unchanged.

`StoreFailureTest.queuedCommitDelaysNoWriteOfALaterTermAndRecordsThatTerm` shows it.

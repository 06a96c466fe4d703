# One start without the current store discarded intact WAL entries

**Finder.** An independent test of the storage.

**Symptom.** The node of a shard's only copy started once without its `shards` directory, or with an older one. After the current directory
was back, the shard stayed red, and an override returned it without the writes since the last flush.

**Cause.** The gap between the store and the log counted as damage of the log, whose repair truncated the entries.

**Fix.** An in-sync copy with an intact log and no active peer refuses such a store. The master treats it as a store that cannot be opened: the
copy stays in sync, and another in-sync copy can be promoted. The WAL keeps the entries. `accept_data_loss` opens the store as it is.

**Tests.** `MismatchedStoreTest`. Two tests that expected such a copy to leave the in-sync set now expect a failed copy that is never promoted.

**Cost.** None on the write path.

# Searches silently missed a document that was not fully indexed

An independent test of the store corrupted one byte of an indexed description on a last copy, and replayed a price update. A search for a
word of the description returned no hit and no failed shard. A code review had found the same for a document that needs over half of the
heap, and it also held for one whose indexing throws.

Nothing recorded that such a document was incomplete. It now gets the affected paths as terms of the field `.unindexed_paths`, which flushes, merges and file copies keep
and which earlier releases ignore. `GuardedIndex` fails a search that reads such a field while the document is live, and names the ID. A first version failed
every search of the copy, which made a whole shard unsearchable for one oversized field, as `CrashLoopFixtureTest` showed. A store that opens
reads these documents' values, and indexes the segment again if they are intact by then.

The cost is availability: one such document fails the searches of its missing fields until it is overwritten or deleted. Documents that an earlier release
indexed incompletely have no term, and are not detected.

`CorruptLargeValueTest.aDocumentThatIsIndexedWithoutACorruptValueFailsSearchesUntilItIsRepaired`, `StoredSourceTest` and
`CorruptStoreTest.searchReportsAShardWithAnIncompleteDocumentUntilThatIsOverwritten` show it.

# Searches silently missed a document that was not fully indexed

An independent test of the store corrupted one byte of an indexed description on a last copy, and replayed a price update. A search for a
word of the description returned no hit and no failed shard. A code review had found the same for a document that needs over half of the
heap, and it also held for one whose indexing throws.

Nothing recorded that such a document was incomplete. It now gets a term in the field `.defects`, which flushes, merges and file copies keep
and which earlier releases ignore. A search fails a copy with a live document that has such a term, and names the ID. A store that opens
reads these documents' values, and indexes the segment again if they are intact by then.

The cost is availability: one such document fails all searches of its copy until it is overwritten or deleted. Documents that an earlier release
indexed incompletely have no term, and are not detected.

`LargeValueTest.aDocumentThatIsIndexedWithoutACorruptValueFailsSearchesUntilItIsRepaired`, `StoredSourceTest` and
`CorruptStoreTest.searchReportsAShardWithAnIncompleteDocumentUntilThatIsOverwritten` show it.

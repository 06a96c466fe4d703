# A filtered reindex let a sold listing return

**Found by** a reading of the docs. A document that the query excluded left nothing in the destination, and a reindex that ended at `max_docs`
copied no tombstones. A late event with an older external version then created the listing there.

**Cause.** Only the copied documents and the source's tombstones carried versions.

**Fix.** The pass over the tombstones also runs after `max_docs`. In a reindex that can exclude documents, it writes a version marker for each
document that has an external version and is not live in the destination. An ordinary tombstone would refuse the excluded version itself, and so
a reindex with the complementary filter. A marker accepts that version; [its own entry](markers-of-edited-documents.md) gives its
encoding. A marker never deletes, also when it is copied again. A reindex ignores markers, because a concurrent slice can
have marked a later version than it has read.

**Cost.** Such a reindex reads the header of every source record, without its throttle, and the destination keeps one tombstone for each excluded
document until `index.gc_deletes`. Markers are written from format version 3 on.

**Test.** `PartialReindexTest`.

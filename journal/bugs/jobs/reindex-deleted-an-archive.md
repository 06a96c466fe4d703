# A default reindex deleted half of an archive

**How it showed.** A second reindex with default options deleted 20 of the 40 listings of its destination. OpenSearch deletes nothing without a script.

**Cause.** The request for a mirror and the request for an archive were the same, and the job chose the mirror.

**Fix.** `dest.deletes` states the choice. Without it, the job deletes nothing, and reports a version conflict exactly where 0.3.0 deleted. Ignoring those deletes would have left sold listings in a mirror silently.
Reporting every tombstone would have failed the programs that work on both OpenSearch and 0.3.0.

A document that the job itself has created is no exception. Removing it would lose a listing that is archived while a cleanup deletes it from the source.

**Test.** `ReindexDeletesTest`.

# A job evaluated edited documents with the time of its start

An independent test of jobs found this, without any fault.

**How it showed.** A `_delete_by_query` of inactive listings deleted 20 of 20 listings that were renewed while it ran, and a `_reindex`
of active listings omitted them.

**Cause.** The job's definition fixed `now`, so a later timestamp was in the future for the primary that evaluated the edited document.

**Fix.** The primary uses its own time, which it reads after the write that it evaluates has arrived. It costs nothing.

**Tests.** `WriteByQueryTest.evaluatesNowWhenItReachesAnEditedDocument` and `reindexCopiesADocumentThatMatchesNowAfterItsEdit`.

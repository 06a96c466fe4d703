# A retried update returned no source

An independent test of client histories found this.

**How it showed.** `_update?_source=true` returned 200 without `get` if its reply was lost and the document was written again before the retry.

**Cause.** The retry took the source only from the document's current version.

**Fix.** It reads the operation from the log, and its unchanged large values from the current version. That costs one read of the WAL for each such item.

**Replaced large values.** A logged patch omitted the unchanged large values, which are gone from the store once a later write replaces them.
An update now logs the large values that it returns. Each copy then receives and stores them again, as for a write of the whole document.
An update that returns no large value is logged as before.

**Not fixed.** A no-op logs nothing. If a later item of its bulk replaces a large value that the log omits, a retry has no source for the no-op;
`WriteKnownIssuesTest` shows that. Keeping the source in `UnwrittenItem` was rejected, because every copy holds those in its heap.
A retry also has no source if the document has changed and the WAL has released the operation; that class has a test for this too.
Logging the no-op's source only in the WAL would fix the first case, but one entry could then hold the sources of a whole bulk response. It was not built.

**Tests.** `RetriedBulkTest.retriedUpdatesReturnTheirOwnSourcesAfterLaterWrites` and `retriedUpdateReturnsASourceWhoseLargeValueWasReplaced`.

Release 0.4.0 changed this design; see [retried-update-omitted-get](../api/retried-update-omitted-get.md).

# A retried update returned no source

An independent test of client histories found this.

**How it showed.** `_update?_source=true` returned 200 without `get` if its reply was lost and the document was written again before the retry.

**Cause.** The retry took the source only from the document's current version.

**Fix.** It reads the operation from the log, and its unchanged large values from the current version. That costs one read of the WAL for each such item.

**Not fixed.** A large value that a later write has replaced can be gone from the store. `WriteKnownIssuesTest` shows that.

**Test.** `RetriedBulkTest.retriedUpdatesReturnTheirOwnSourcesAfterLaterWrites`.

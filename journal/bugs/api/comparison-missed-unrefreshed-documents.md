# The migration's comparison missed unrefreshed documents

**Found by** an independent tester who followed the migration guide.

**How it showed.** With `refresh_interval: 30s`, a new listing was missing in the destination and a sold one remained, and `compare_indices.py` exited with 0.

**Cause.** The script lists the IDs by a scroll, and refreshed neither index.

**Fix.** It refreshes each index before its scroll, and retries a refresh that fails on a shard. The guide's credential for the source is a reader, which may not refresh.
After that 403, the script waits for twice the index's `refresh_interval`, and exits with 2 if the interval is `-1` or cannot be read. OpenSearch does not bound the duration of a periodic refresh, so the guide asks for an explicit one before the last run.

**Cost.** Two refreshes for each run, or the wait. Not measured.

**Tests.** Four tests of `client-tests/test_migration.py`, from `test_comparison_finds_unrefreshed_documents` on.

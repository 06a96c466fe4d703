# The migration guide lost moved and sold listings, and left no way to a feed

**Found by** the test of clients on 0.4.0 (K102), with OpenSearch 3.5 and elasticdump.

**How it showed.** From 4 to 6 shards, 2 of 32 listings that changed their routing were missing, and the repair with `external_gte` got a 409 too. A delete that was repeated after 60 s left the sold listing.
A feed that started after the migration got a 409 for each version below OpenSearch's `_version`, and took it for success.

**Cause.** The guide used OpenSearch's `_version` as the external version. It starts at 1 again in another shard, after `index.gc_deletes`, and after a restart.

**Fix.** See [the decision](../../decisions/migration-versions.md): the edits carry `_seq_no` + 1 or the feed's versions, the copy has version 0, the first command copies the shard count, and
`compare_indices.py --repair` writes by compare-and-set. The script also retries a 429 or a 503, and exits with 2 if it is incomplete.

**Cost.** The script no longer compares versions. A routed index keeps its shard count until the migration has ended.

**Tests.** `client-tests/test_migration.py` runs the guide's commands. It also passed with a real OpenSearch 3.5 as the source (`WULAN_MIGRATION_SOURCE_URL`).

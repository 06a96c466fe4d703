# The high-level client could not parse `_validate/query`

**Found by** the test of clients on 0.4.0 (K108).

**How it showed.** "Required [_shards]".

**Cause.** The response had no `_shards`.

**Fix.** It has the counts of its search, which are 0 for an invalid query.

**Cost.** None expected; not measured.

**Tests.** `HighLevelClientTest.validatesAQuery`.

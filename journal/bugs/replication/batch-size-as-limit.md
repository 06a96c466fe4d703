# A write by query stopped after its first batch

**Found by** an independent test of clients.

**How it showed.** The high-level REST client's `updateByQuery` updated 1,000 of 2,500 documents and reported success. `_delete_by_query` with `{"size": 1000}` left 1,500 matches.

**Cause.** The body's `size` was read as `max_docs` for all three jobs. That is right only at the top level of a reindex; in a write by query it is the
batch size, which that client always sends.

**Fix.** In a write by query, `size` is the default of `scroll_size`. The client's `requests_per_second=1.0E7` and its integer `flags` of a `simple_query_string` are accepted too.

**Cost.** A program that used the undocumented `size` as a limit must send `max_docs`.

**Test.** `HighLevelClientTest.writesByQuery`.

# `_delete_by_query` deleted edited documents that a search no longer found

An independent test of operators' tools found this, without any fault.

**How it showed.** With `match_phrase_prefix` on a prefix of over 50 terms, 10 of 10 listings were deleted after an edit that took
them out of the query's matches.

**Cause.** The primary evaluates an edited document alone, where every term of it is among the first 50.

**Fix.** A query whose expansion keeps only some terms counts as one that a document cannot decide, so the primary requires the
version that the search saw.

**Cost.** With such a query, any concurrent edit is a version conflict, as in OpenSearch.

**Test.** `WriteByQueryTest.queryThatNeedsStatisticsRequiresTheSearchedVersion`.

# An `ids` query inside `nested` matched nothing

**Found by** a code review, and reproduced by an independent test of documents.

**Cause.** Only a top-level document has the term of its ID.

**Fix.** On a nested level, a query on `_id` matches the nested documents of the top-level documents with those IDs. It has no other cost.

**Test.** `recorded-values.json` in `RecordedRequestsTest`.

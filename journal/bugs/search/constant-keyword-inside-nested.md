# A `constant_keyword` matched nothing inside `nested` (B105)

**Found by** the tester who replayed public bug reports.

**Cause.** Only the top-level document indexes the term.

**Fix.** Inside `nested`, a query on the field is joined from the top-level document, as one on `_id` is. Scripts and aggregations take the value from the mapping. Indexing the term in nested documents would not have helped stored ones.

**Cost.** An aggregation on the field in an index with nested objects reads it as one with `missing`; not measured.

**Test.** `FieldVariantTest.matchesAConstantInsideANestedQuery` and `aggregatesAConstantOnEveryLevel`.

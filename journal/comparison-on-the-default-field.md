# `>b` was text on the default field

**Found by** an independent test of the search API. `q=>b&df=grade` had no hits, and was a 400 on a number. OpenSearch 3.5 runs a range.

**Cause.** The compiler took comparisons only after a field name. OpenSearch also takes them for `default_field` and the default `*`, though not for `fields`. The query record did not tell `default_field` from `fields`.

**Fix.** `QueryString` has the droppable component `hasDefaultField` in format version 3.

**Cost.** Until an upgrade is finalized, a shard can still read such a clause as text. A stored alias filter with such a clause becomes a range.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

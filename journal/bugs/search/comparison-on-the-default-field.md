# `>b` was text on the default field

**Found by** an independent test of the search API. `q=>b&df=grade` had no hits, and was a 400 on a number. OpenSearch 3.5 runs a range.

**Cause.** The compiler took comparisons only after a field name. OpenSearch also takes them for `default_field` and the default `*`, though not for `fields`. The query record did not tell `default_field` from `fields`.

**Fix.** `QueryString` has the droppable component `hasDefaultField` in format version 3.

**Cost.** The first version changed stored alias filters, so the rule now applies [only to a new index](../api/comparison-changed-an-alias-filter.md).

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

# `nested` inside `nested` of the same path was empty

**Found by** an independent test of the search API. Its `doc_count` was 0, as it was for the path of an ancestor or a sibling. OpenSearch 3.5 counts objects.

**Cause.** The collector only descended from the current path.

**Fix.** `SiblingNestedCollector` runs such an aggregation inside an implicit `reverse_nested` to the top level. The first version went up only to the
common ancestor, and counted fewer objects than OpenSearch. With a `terms` in between, OpenSearch counts all objects of a document in one bucket, which was not copied.

**Cost.** That of an explicit `reverse_nested`.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

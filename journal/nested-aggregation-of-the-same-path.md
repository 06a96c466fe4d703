# `nested` inside `nested` of the same path was empty

**Found by** an independent test of the search API. Its `doc_count` was 0, as it was for the path of an ancestor.

**Cause.** The collector only descended.

**Fix.** Such an aggregation runs as `reverse_nested` to its path. Directly under the outer one, that gives the counts of OpenSearch 3.5. With a `terms` in between, OpenSearch counts everything in one bucket, which was not copied.

**Cost.** None.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

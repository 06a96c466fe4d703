# `insert_zeros` counted the bucket before the first derivative

**Found by** an independent test of the search API. `avg_bucket` of a `derivative` was 0.667 instead of 1.

**Cause.** The gap policy also applied to a bucket that has no derivative at all.

**Fix.** The pipelines that summarize buckets skip such a bucket.

**Cost.** None.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

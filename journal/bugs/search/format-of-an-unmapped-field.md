# `format` was ignored on an unmapped field

**Found by** an independent test of the search API. `sum`, `range` and `histogram` lacked their formatted values, and `terms` with `missing` failed the shard.

**Cause.** The reader dropped the pattern of an unmapped field, and refused it for the string keys of `missing`.

**Fix.** It keeps a valid decimal pattern, and ignores any other, which may be that of a date in another index. String keys of `missing` ignore the pattern.

**Cost.** `terms` with `missing` and `format`, on a number that only some indices map, is now the 400 that it is without `format`. It was a partial result; OpenSearch 3.5 returns a 500.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

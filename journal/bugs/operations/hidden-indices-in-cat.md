# `_cat/indices` listed hidden indices

**Found by** an independent test of the search API. A wildcard matched them, against `docs/reference/settings.md` and OpenSearch 3.5.

**Cause.** The table shared the default of `_cat/shards` and `_cat/recovery`, which list hidden indices in OpenSearch too.

**Fix.** Its default is `expand_wildcards=open,closed`.

**Cost.** A listing of hidden indices needs `expand_wildcards=all`.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

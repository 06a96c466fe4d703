# A lookup inside `wrapper` was not read

**Found by** an independent test of the search API. A wrapped `terms` lookup was a 400. OpenSearch 3.5 runs it.

**Cause.** Lookups are filled in before a search is parsed, and only the parser decoded the wrapper.

**Fix.** `DocumentLookups` decodes it too, and passes the parser the tree if that has a lookup or a liked document.

**Cost.** A wrapper without lookups is decoded twice.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

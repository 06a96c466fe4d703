# `cross_fields` scored too low

**Found by** an independent test of the search API. Scores over the default fields were lower than those of OpenSearch 3.5.

**Cause.** The blended frequency is limited by the token count of the smallest field that has the term. The increments for rarer fields could exceed that limit, which a sparse field makes small. Also, `tie_breaker` did not apply among fields with constant scores, such as keywords.

**Fix.** The limit applies after the increments, and `tie_breaker` applies to all fields.

**Cost.** Such scores change, and differ between nodes of two releases during an upgrade.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.

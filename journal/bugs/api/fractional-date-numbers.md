# A fractional number as a date was truncated

**Found by** a code review and an independent test of documents. With `epoch_second`, `gte: 1700000000.5` matched 1700000000.2, and `fields` omitted such a value.

**Cause.** The query cast the number to a long. The fetch printed it with an exponent, which the format refuses.

**Fix.** Both read the number's plain digits, as indexing does. OpenSearch refuses the query; the documentation lists that difference. It has no other cost.

**Test.** `ValueRulesTest.keepsTheFractionOfAnEpochNumber`.

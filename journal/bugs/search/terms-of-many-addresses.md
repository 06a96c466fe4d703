# `terms` on more than 1,024 addresses or dates was a 400

**Found by** a code review, and reproduced by an independent test of documents. The documented limit is 65,536 values.

**Cause.** An address can be a block and a date a whole day, so each value became a clause.

**Fix.** More than 32 values become one `RangeSetQuery`.

**Cost.** That query reads doc values through Lucene's iterators instead of the executor's column filters.

**Tests.** `ValueRulesTest.matchesMoreAddressesAndDatesThanAQueryHasClauses`, and `recorded-values.json` in `RecordedRequestsTest`.

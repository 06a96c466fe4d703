# Paging lost hits whose sort value is -0.0

**Found by** an independent test of clients: `search_after` returned 15 of 30 hits.

**Cause.** JavaScript writes -0 as 0, which ranks after -0.0.

**Fix.** The sort value is the string `"-0.0"`, as infinities are strings already. Treating the two zeros as equal was rejected,
because the order would differ from that of OpenSearch and of sorted segments.

**Cost.** A program that reads this value as a number must accept a string.

**Test.** `SearchCompletenessTest.writesANegativeZeroSortValueAsAStringThatPagesCorrectly`.

# `bucket_sort` dropped a bucket without a value for its first key

**Found by** an independent comparison with OpenSearch 3.5. Sellers without a rating were missing from a sort by rating and count.

**Cause.** An [earlier fix](small-wrong-answers.md) assumed that a gap in the first key skips a bucket.

**Fix.** Only a gap in every key does; any other gap ranks it last. 300 random sorts then agreed with OpenSearch.

**Cost.** None.

**Test.** The scenario "gaps in bucket_sort" of `SearchCasesTest`.

# A phrase lost its best hits if a term was indexed twice at one position (X2)

**Found by** a tester of release 0.4.0, with `keyword_repeat` in the index analyzer.

**Cause.** As in Lucene, a phrase's frequency counts each occurrence of its first term. The bounds assumed that it is at most the frequency of every term.

**Fix.** A phrase is bounded by all its terms only if the index analyzer declares `hasDistinctPositions`, and otherwise by its first term.

**Cost.** Only fields whose index analyzer can stack tokens have looser bounds. See [Declared preconditions](../../decisions/declared-preconditions.md).

**Test.** `FastPathEquivalenceTest`.

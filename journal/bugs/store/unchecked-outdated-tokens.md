# The history checker accepted a compare-and-set with an outdated token

**Found by** a code review. The guarantees said that the checker rejects a compare-and-set that succeeds with a token from before a live
reindex. It compared only the token's `_version`, which a live reindex keeps, so such a success passed.

**Fix.** Each recorded write has the generation of its token, and an acknowledged compare-and-set must have been executed in that generation.
The product is unchanged. Histories that an earlier build recorded cannot be checked again, because the events have changed.

**Test.** `HistoryCheckerTest.detectsASuccessfulCompareAndSetWithATokenFromBeforeALiveReindex` plants the violation.

# The history checker passed a load without a successful search

**Found by** an independent test of the checker, with a proxy that answered 503 to every search of the load.

**Cause.** The checker had passed histories in which no point in time succeeded, had read `_shards` only on the first page, and had accepted an ignored `sort`.
The fix for those added searches after the recovery, which also satisfied the rule that one search must succeed. Each round of them drew either a scored
or a sorted search, so the deadline could end a run in which no request had failed.

**Fix.** That rule counts only searches before the recovery, and each final round sends both kinds.

**Test.** `SearchHistoryCheckerTest.rejectsARecordingInWhichOnlyAFinalSearchSucceeded`.

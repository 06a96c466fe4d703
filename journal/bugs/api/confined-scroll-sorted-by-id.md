# A confined credential's scroll took up to 200 times as long

**Found by** an independent tester, as a regression of the fix that hides sequence numbers. On a shard of 1.5 million documents, a page of Python's `helpers.scan` took 5,933 ms instead of 35.

**Cause.** The helper sorts by `_doc`, which had become a sort by `_id` for such a credential. Each page then compared the IDs of all matches.

**Fix.** A scroll whose only sort key is an ascending `_doc` runs without a sort, and with a constant score. A first version only dropped the sort. A second tester showed that each page then scored all matches, and that a failing score function became a 400. A third showed that aggregations saw the constant score, so a scroll with aggregations still sorts by `_id`.

**Cost.** Its hits have no `sort` values, and a `_score` of 1. Any other search by `_doc` with such a credential still sorts by `_id`.

**Test.** `ConfinedCredentialTest.readsNoSequenceNumberButPagesInAnyWay`.

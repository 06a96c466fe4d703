# Bucket scripts ignored the search's timeout

**Found by** reading, during the fix of S13.

**Cause.** They run in the coordinator's reduction, whose only check was their limit of steps.

**Fix.** That check also stops them at the deadline of a round, and after a cancellation. The search then has `timed_out` and no aggregations, because a bucket that a selector has not tested could be wrong.

**Cost.** One read of the clock for each check.

**Test.** `CountingRoundsTest.stopsABucketScriptAtTheTimeout`.

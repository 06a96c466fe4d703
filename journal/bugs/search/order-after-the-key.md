# `terms` returned the wrong empty buckets if an order followed `_key` (X6)

**Found by** a tester of release 0.4.0.

**Cause.** The parser appended `_key: asc` to such an order, and a node took the direction of its ties from that last element.

**Fix.** The parser validates all orders, and drops those after the first `_key`.

**Cost.** None.

**Test.** `FastPathPreconditionTest.selectsEmptyBucketsByTheFirstKeyOrder`.

# `date_histogram` put a document in the wrong day where clocks went back across midnight (X7)

**Found by** a tester of release 0.4.0, in America/St_Johns on 2010-11-07.

**Cause.** The key of a calendar unit falls there, so two days interleave. `RoundingCache`, `BucketIndex` and the range filter of `composite` took each bucket for one range. The removal of a document's repeated keys assumed the same.

**Fix.** Each uses only ranges for which `Rounding.isMonotonic` holds, and the keys of a document are sorted once an interleaved one has been seen. A monotonic key would have been simpler, but puts one minute or 59 into the wrong day.

**Cost.** The values of such a bucket are rounded one by one. Not measured.

**Test.** `FastPathPreconditionTest.countsTheDaysThatAChangeOfTheClocksInterleaves`.

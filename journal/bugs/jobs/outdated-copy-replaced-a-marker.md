# A reindex from an outdated index restored an excluded document (R18)

**Found by** an independent test of 0.4.0. Version 3 of a sold listing replaced the marker of version 5, and a late event of version 4 was then accepted.

**Cause.** Markers refused only clients, because [parallel slices](markers-of-parallel-slices.md) must not refuse each other.

**Fix.** A marker names the index in which its document was excluded, and refuses the older documents of every other index. The report proposed to exempt only the marker's own job.
That would have brought back the omissions of parallel slices, which are different jobs on one index.

**Cost.** 8 bytes for each marker, in format version 5. Markers of earlier versions refuse no copy.

**Test.** `PartialReindexTest.refusesAnOlderCopyOfAnotherIndex` and the test after it.

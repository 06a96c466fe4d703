# A test of a shared flush assumed another size ratio

**Found by** CI, on a saturated machine.

**Symptom.** `SharedIndexTest.repeatsTheDeletionsDuringAMergeBesideASegmentWithoutALiveDocument` timed out in its second flush.
Starvation of the paced flush was the first guess, and was wrong: the test also fails when it runs alone.

**Cause.** Two commits repaired the same failure in opposite ways. 7c151eda shrank the test's first file to 40 documents for a size ratio of 1.5, and 325b7a95 gave flushes the ratio of 3 back.
So the flush of 20 documents merged that file. The result had the size of the file that it replaced, and the test waited for a change of that size.

**Fix.** The first file has 70 documents again, as before 7c151eda. The test keeps that commit's assertions of the segment count, and its timeout.

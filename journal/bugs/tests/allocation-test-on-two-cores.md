# A test of heap allocation failed on two cores

**Finder.** A run of the README's test command on two busy cores.

**Symptom.** `DecodedLuceneIndexTest.opensColumnsOfManyValuesWithoutCopyingThemToTheHeap` measured 4.9 MB instead of under 0.4 MB.

**Cause.** The test's in-memory Lucene directory allocates for each read, and only the optimizing compiler removes that. The test always
failed with `-XX:TieredStopAtLevel=1`.

**Fix.** It reads a memory-mapped directory, with the same data and limit. It passes with that option and with `-Xint`.

# Concurrent merges of large heads exhausted the heap

**Found by** a code review, and reproduced twice on a node with 700 MB of heap and 16 processors.

**How it showed.** Eight shards each had one 40 MB document of 130,000 small members. A `_flush` after a few small writes ended the node with `OutOfMemoryError`.

**Cause.** Each flush merged the segment of that document, and held several copies of its head. Nothing bounded how many threads did so.

**Fix.** A flush, merge, scan or catch-up takes one lock of the process while it converts a record whose head has 1 MiB or more. The same load then completed in five of five runs.
Eight concurrent catch-ups of those documents also completed, in one run. Their finished batches still reserve no memory.

**Cost.** Such records are rewritten one at a time on a node.

**Test.** `LargeDocumentTest.aMergeWaitsWhileAnotherThreadHoldsALargeHead`.

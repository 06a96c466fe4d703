# The fields of many small shards exhausted the heap (L1)

**Found by** a test of the limits of a node.

**How it showed.** 960 shards had 12 documents each, with about 800 distinct fields. One count ended a node of 512 MB, and again after each restart.

**Cause.** A tail counted its pending documents in their compact form, and nothing reported what a search added by inverting them. Each field takes about 1 KB in a tail.

**Wrong guess.** Counting the fields made the node flush in time, and it then exited during the load instead. A class histogram showed 690 MB for the 763,000 fields of the flushed segments,
880 bytes each, for 167 MB on disk. So 0.4.0 would also have exited after a flush of the same data.

**Fix.** `DeferredIndex` counts the distinct fields of pending documents with a bit set of name hashes, and reports the growth that a reader causes. The maintenance timer flushes the largest
tails while they exceed their budget. A segment with over 128 fields and fewer documents than fields keeps only its encoded layout; its `FieldTable` is decoded on use, and the most recent
tables stay within a sixteenth of the heap.

**Options.** Charging pending documents at four times their size would make a node that serves from shared indexes flush more often for nothing. Soft references would count as live heap for `HeapGuard`.
Decoding single fields saves nothing after an import into a shared index, which reads all of them.

**Cost.** One bit test for each indexed value, and a decoding for each search of a wide segment whose table was evicted. Not measured.

**Tests.** `DeferredIndexTest.countsTheFieldsOfPendingDocumentsAndReportsTheGrowthByAReader`, `WideSegmentTest`.

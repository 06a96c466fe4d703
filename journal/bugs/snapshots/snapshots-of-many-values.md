# A shard with many large values had no backup

**Found by** a code review. An upload kept 160 bytes for each large value of its shard, and failed if they exceeded its share of the heap.

**Cause.** It listed and planned all values at once.

**Fix.** An export lists its values in pages by ID, and an upload plans, verifies and writes one page at a time.

**Cost.** Each page reads the segments' value lists and the previous snapshot's tables again. A value is reused in any page. A shard that fits in one page
has no cost, and the format is unchanged.

**Tests.** `SharedRepositoryTest.uploadsMoreValuesThanItsHeapHoldsAndReusesThem` and `LargeValueTest.anExportListsItsValuesInPages`.

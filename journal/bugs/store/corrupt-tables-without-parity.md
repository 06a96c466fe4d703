# A corrupt ID table or dictionary without parity made a last copy red

**Found by** a review of [an earlier fix](corrupt-metadata-made-a-shard-red.md), whose parity the segments of 0.2.0 lack.

**Fix.** The tables are computed again from the record headers and the index, with the stored hash seed. A dictionary is read from another segment of the store that shares it. Either result must match the original block checksums.
Rewriting all segments after an upgrade was rejected: it would cost every cluster a copy of its segments, and would not help with earlier damage.

In one run, release 0.2.0 wrote two indices of 22,000 documents with nested objects. The whole ID table of one segment and the whole dictionary of another were zeroed. Every document was read, and both shards got replicas.

**Cost.** None for intact files. The first read of a damaged table scans its segment, and keeps 28 bytes of heap for each record until the file is replaced.

**What remains.** A dictionary that no other segment has cannot be computed. The tables of an unconverted segment of 0.1.0 share one checksum with their sizes, and are not rebuilt.
If an index is corrupt together with a live record, the segment cannot be indexed again; `MultipleCorruptionTest` shows this.

**Tests.** `SegmentCorruptionTest.servesAndRewritesASegmentWithACorruptSection` and `readsACorruptDictionaryWithoutParityFromAnotherSegment`.

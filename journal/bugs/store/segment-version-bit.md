# One bit in a segment's header made a last copy red

**Found by** an independent test of corrupt store files.

**Cause.** No checksum covers the version in the header, and one bit turns 3 into 2. The file was then parsed as a segment of 0.1.0, and refused as corrupt.

**Fix.** If that parse fails, an intact table of contents identifies the current layout. It costs nothing for an intact file.

**Test.** `SegmentCorruptionTest.servesASegmentWhoseCorruptHeaderNamesLayout2`.

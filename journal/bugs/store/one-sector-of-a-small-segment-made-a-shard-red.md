# One sector of a small segment made a shard red

**Found by** an independent test of 0.4.0 (R8).

**How it showed.** Zeros in the last sector of a segment of 100 documents made a shard of 20,100 red.

**Cause.** A file of under 256 KiB had no padding between its two tables of contents, or between a dictionary and its parity. In a file of any size, one sector had the end of the index and the first records, from which the index is rebuilt.

**Fix.** Every file is padded, and from format version 5 on the records start at a sector. That needs the version, because release 0.4.0 copies a damaged segment without the new section, which would move the records.

**Cost.** 8 KiB for each file of under 256 KiB, and on average 2 KiB for each segment.

**Tests.** `BadSectorTest`.

# One corrupt byte in the last WAL group lost acknowledged writes

**Found by** an independent test of 0.4.0 (R6).

**How it showed.** A single node was green with 100 of 120 acknowledged documents. Any other corrupt group made its shards red.

**Cause.** A corrupt last group looks like a torn write, and no group had redundancy. The Raft log of a sole master had the same defect.

**Fix.** Each group ends with a parity block, and the Raft log stores each block twice. See [the decision](../../decisions/one-bad-sector.md).

**Cost.** 4 KiB more for each fsync of the WAL, which doubles the bytes of a small one, and twice the bytes of the Raft log. No fsync is added.

**Tests.** `WriteAheadLogTest.restoresAnyOneCorruptOrUnreadableBlock`, `RaftDiskTest.logSurvivesAnyOneCorruptOrUnreadableBlock` and `BadSectorTest`.

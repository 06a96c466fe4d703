# A damaged log made the WAL grow without a bound

**Found by** an independent test of 0.4.0 (R104).

**How it showed.** With a red shard on an old disk, the WAL had 72 segments after 1.2 GB of writes to another index. The same run now stays at 17.

**Cause.** Segments were released only oldest first, and a damaged log can be neither committed nor rewritten.

**Fix.** The segments up to the last entry of a damaged log stay, and later ones are released without them. A replay reads that gap as corruption, which every healthy log already recovers from through its later entries or its summary, and forgets the gap at the record of its release. Rewriting the intact entries was the alternative. It needs a new record type, and a missing segment that returns would no longer connect.

**Cost.** The held segments, at most the length of the WAL at the time of the damage, for each damage.

**Tests.** `DamagedLogTest.damagedLogOnAnOldDiskDoesNotMakeTheWalGrow`.

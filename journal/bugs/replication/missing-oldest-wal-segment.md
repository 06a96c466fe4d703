# A missing oldest WAL segment looked released

**Finder.** An independent test of the storage.

**Symptom.** After the oldest segment of a stopped node was deleted, a shard with no later write lost its unflushed sales. The cluster was
green, and the intact replica truncated them too.

**Cause.** Nothing recorded where the WAL should start.

**Fix.** From format version 3 on, the checkpoint of each release names its position. Segments that are missing after it count as corrupt.
Until the first release in that version, the loss shows only if the WAL has no checkpoint, or if one has counted the lost entries.

**Tests.** The three `detects` tests of `LostWalRecordsTest`.

**Cost.** One more number in a checkpoint.

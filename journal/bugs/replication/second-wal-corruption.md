# A repair hid a later corruption of the WAL

**Finder.** An independent test of the storage.

**Symptom.** A disk corrupted its WAL twice before a shard's next flush. The second time it hit the shard's last entries. That copy was
promoted without 100 acknowledged sales, and the intact replica then truncated them.

**Cause.** The replay of the first `Repair` record cleared the damage of every earlier range, although the log no longer reached the
sequence number in that record.

**Fix.** The replay keeps the end that a repair, a truncation or a summary names. A log and a commit that do not reach it are damaged. From
format version 3 on, a repair also names its last term, so that a lost truncation cannot revive an entry of the same sequence number.

**Tests.** `LostWalRecordsTest.earlierRepairDoesNotHideNewCorruption` and `earlierRepairDoesNotReviveATruncatedEntry`.

**Cost.** One more number in a repair record.

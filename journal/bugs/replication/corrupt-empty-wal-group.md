# A corrupt WAL group without records makes sole copies red

This bug was open in 0.3.0, and is [fixed](../store/missing-file-counted-as-new.md).

**Finder.** An independent test of the fix for [revived groups](revived-wal-group.md), which added such groups.

**Symptom.** The group that an idle restart has appended becomes corrupt. Sole copies are red, although no write is lost. `accept-data-loss` on that node returns them with all their writes.

**Cause.** The replay cannot tell whether a corrupt block had records, so it treats this one like any other.

**Designs that were rejected.** A block of zeros is no evidence, because a zeroed group with records looks the same. Repairing the header would cover only bit flips in its 20 bytes.
A fix needs each group to name the end of the last one with records, which changes the WAL's format; none was built. Without these groups, discarded writes can reappear, which is worse.

**Test.** `WriteAheadLogTest.zeroedGroupWithoutRecordsIsNotReportedAsCorruption`, which is expected to fail.

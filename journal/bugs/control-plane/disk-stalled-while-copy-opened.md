# A disk that stalled while a copy opened was never detected (UC5)

**Found by** an independent test that stalled the fsyncs of an idle node and created an index. The writes of that node's primary failed for all 45 s observed.

**Cause.** Heartbeats reported only the WAL's pending fsync, and an opening copy writes nothing to the WAL.

**Fix.** `DiskProbe` also runs once two checks, a second apart, have found an opening copy. Heartbeats report its pending fsync until that returns, so the node stays offline.

**Cost.** One pass over the local copies a second, and one small fsync a second while copies take long to open. Not measured.

**Test.** `StalledDiskScenarioTest`.

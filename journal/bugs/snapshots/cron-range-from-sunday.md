# The cron range `SUN-SAT` was refused

**Found by** an independent test of snapshot policies. Every range from `SUN` to another day was a 400.

**Cause.** cron-utils reads `SUN` as 7, and refuses the range 7-6.

**Fix.** Such a range is parsed as starting at 0. `SUN-SUN` still means Sunday only. The range stays a 400 until an upgrade is finalized, because a master
of 0.2.0 would silently take no snapshot for it.

**Cost.** None.

**Test.** `SnapshotSchedulesTest`, and `SnapshotApiTest.acceptsADayRangeThatStartsOnSunday`.

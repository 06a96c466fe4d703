# The high-level client could not rethrottle a job

**Found by** the test of clients on 0.4.0 (K107).

**How it showed.** A 400 for the parameter `group_by`.

**Cause.** Only the list of tasks read it.

**Fix.** `_rethrottle` groups its response by it.

**Cost.** None expected; not measured.

**Tests.** `HighLevelClientTest.listsRethrottlesAndCancelsAJob`.

# The check for full disks counted masters that are no voters

**Found by** reading [that check](metadata-requests-ended-masters-on-full-disks.md), and confirmed by a unit test. It was not reproduced on real processes.

**How it showed.** A master that was replaced at another address stays registered until an operator forgets it. One full disk among the three voters then made each new field and index a 429. Conversely, masters that were not voters yet hid a full majority.

**Cause.** `LogSpace` counted every registered master-eligible node.

**Fix.** It counts the current voters of the cluster state.

**Cost.** None.

**Test.** Two cases of `LogSpaceTest` fail without the fix.

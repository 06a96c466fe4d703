# `cluster start` refuses the real address after an abandoned start (open)

**Found by** an independent tester of the launcher's check for moved masters. After an interrupted start at another port, the launcher refused the original port and recommended the wrong one.

**Cause.** The check compares with `cluster.json`, which a start writes before any node has joined at its addresses. Deleting that file ends the refusal. No fix was tried yet; the file could record whether its start completed.

**Test.** `LauncherFailureTest.startsAtTheRealPortAfterAnAbandonedStartAtAnother` is expected to fail.

# `cluster start` refused the real address after an abandoned start

**Found by** an independent tester of the launcher's check for moved masters. After an interrupted start at another port, the launcher refused the original port and recommended the wrong one.

**Cause.** The check compared with `cluster.json`, which a start writes before any node has joined at its addresses.

**Fix.** If `cluster.json` has another address for a master, the launcher reads that master's own address from its Raft log, and both the decision and the message use it. With a damaged or unreadable log, `cluster.json` decides as before.
A flag for a completed start in `cluster.json` was rejected, because release 0.4.0 writes none, and it would not tell the real address.

**Cost.** A start with changed addresses reads the masters' logs once more. That was not measured. An ordinary start reads nothing more.

**Test.** `LauncherFailureTest.startsAtTheRealPortAfterAnAbandonedStartAtAnother` fails without the fix. The tester's script passes.

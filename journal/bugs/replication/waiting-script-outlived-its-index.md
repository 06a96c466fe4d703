# Deleting the old index right after a swap failed edits (TO9)

**Found by** an independent test of 0.4.0 during this round. Over 100 scripted updates in 20 swaps had an unknown outcome.

**Cause.** A write that waited for its script was refused only after that script, and by then its index was gone.

**Fix.** Each new state resumes the waiting writes that it refuses. The job ends only after every node has applied the swap.

**Cost.** None.

**Test.** `SlowScriptTest.refusesAWriteThatANewStateForbidsBeforeItsScriptHasRun`.

# A regex match ignored the script's limits and the timeout (S13, S16)

**Found by** an independent test of 0.4.0. One match took 1.09 billion steps and 11 s, and continued after its search had timed out.

**Cause.** The budget of a match grew with its text, and its steps were added to the run only afterwards.

**Fix.** A match reports its steps every 65,536 of them, and the run applies its own limit and check. This replaces the separate regex limit of a batched update.

**Cost.** None is known.

**Test.** `ScriptTest.runsItsCheckDuringARegexMatch`.

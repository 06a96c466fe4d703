# A script ran on documents that its credential cannot read (S5)

**Found by** an independent test of 0.4.0. `timed_out` of 16 searches with a script in a nested sort gave another seller's bid exactly.

**Cause.** A query can visit documents that are not live. Only the failure of a script on one was hidden, and not its duration.

**Fix.** `DocumentScript.Evaluator`, through which every script on a document runs, tests the live documents first.

**Cost.** One bit test for each run. It was not measured.

**Test.** `ConfinedCredentialTest.runsNoScriptOfConfinedKeyOnAnotherDocument`.

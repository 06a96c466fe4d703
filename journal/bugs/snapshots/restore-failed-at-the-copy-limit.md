# A restore onto a closed index was a 500 near the copy limit

**Found by** an independent tester of the master's new check of invariants, with a fuzzer of admin requests. No release had the bug.

**Cause.** A restore checks the limit without the closed index that it replaces, and then adds a staged index beside it. The invariant counted the staged copies as an addition. The simulator never restores near the limit.

**Fix.** The invariant does not count a new staged index. That costs nothing.

**Test.** `ClosedIndexRestoreTest.replacesAnIndexAtTheCopyLimit`. The tester's script passes.

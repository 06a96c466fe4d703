# The JIT compiler crashed on `SearchFailures.checkFailures`

**Symptom.** In 2 of 11 runs of a test that fails thousands of searches, Temurin 25.0.3 ended with a SIGSEGV in `PhiNode::Ideal` while C2 compiled this method.
An overload makes the same method hot on a node.

**Cause.** It is a defect of the JDK; the stack resembles that of JDK-8376104. The compilation had inlined a stream with two comparators, and a copy of a map, into a method that had
only ever thrown. I did not find out which part matters, and `-Xbatch` does not reproduce the crash.

**Wrong guess.** Replacing the two streams of the method itself by a loop did not help: the second crash came after that.

**Change.** `createSearchFailure` now uses no stream and copies no map. 14 of 14 runs passed, which at the earlier rate would happen by chance about once in 17 tries.

**Reproduction, later.** The crash did not repeat with either earlier version or the current one. Each ran in 14 processes of a driver with different failure lists, with 15 repetitions of each
compilation under `-Xbatch`, `StressIGVN`, `StressCCP` and `StressIncrementalInlining`. The version of the second crash also passed 360 stressed compilations inside `SearchCoordinatorTest`.
In JDK-8376104, `PhiNode::Ideal` returns a memory phi that it has just removed, so the crash depends on the compiler's graph, and no rewrite proves its absence.

**Final change.** `config/node.options` and the test JVMs exclude both methods from compilation, which also keeps them from being inlined. Their callees are still compiled.
The defect can affect any other method; a node that crashes recovers like a killed one.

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

**Other builds.** No build that could be installed has a fix. Debian 12 has only JDK 17, conda-forge has 25.0.1 and 25.0.2, and no JDK was found among the listed Maven artifacts. The fix of JDK-8376104 is from 2026-02 at the earliest, which is after 25.0.2.
Corretto 25 [took it in March 2026](https://github.com/corretto/corretto-25/pull/51), "ahead of upstream 25.0.3". That leaves open whether Temurin 25.0.3 has it, in which case this crash is another defect.
Without a reproduction, a later build could not be verified either, so the exclusions stay.

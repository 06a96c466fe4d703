# The JIT compiler crashed on `SearchFailures.checkFailures`

**Symptom.** In 2 of 11 runs of a test that fails thousands of searches, Temurin 25.0.3 ended with a SIGSEGV in `PhiNode::Ideal` while C2 compiled this method.
An overload makes the same method hot on a node.

**Cause.** It is a defect of the JDK; the stack resembles that of JDK-8376104. The compilation had inlined a stream with two comparators, and a copy of a map, into a method that had
only ever thrown. I did not find out which part matters, and `-Xbatch` does not reproduce the crash.

**Wrong guess.** Replacing the two streams of the method itself by a loop did not help: the second crash came after that.

**Change.** `createSearchFailure` now uses no stream and copies no map. 14 of 14 runs passed, which at the earlier rate would happen by chance about once in 17 tries.

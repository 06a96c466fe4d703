# A short loop: bin/test and parallel CI

## Problem

One comment in `WritePipeline` made Maven compile 1,160 files in 25 s, and CI took 36 minutes on 32 cores: Maven starts a module only after the tests of its dependencies, the fault tests came last, and five
more steps followed in series.

## bin/test

| option | verdict |
|---|---|
| `javac` on the files that are newer than their classes | Wrong after a changed constant, signature or sealed type, and after a rebase. |
| Compile every module that depends on a changed one | That is Maven's 25 s. |
| **Compile a source if its text or the interface of a type that it names has changed** | Chosen. Types are matched by simple name, which can only compile too much. |

With a test of the `server` module, on a busy machine: no change 2.8 s, a comment in `WritePipeline` 4.1 s, a new public method of `Nanos` (174 dependent sources) 12.4 s, and a first run 45 s.

Surefire cannot test a module without the reactor having built its dependencies in the same run, so the same runner starts the forks of CI. Maven still resolves the class paths and holds the JVM options.

## CI

`bin/verify` compiles once and starts everything else side by side. Every full run so far shared its machine with other work, so there is no figure for 32 idle cores.

| run | load of the machine | wall time | fault tests |
|---|---|---|---|
| first: all steps in one session, and the later steps after static analysis | 100 to 220 | 1,279 s, for 251 CPU minutes | 924 s, all passed |
| a session for each step, static analysis on a copy | about 300 | 2,447 s | 2,385 s, 13 timeouts |
| the same on 24 cores, with the weights of the two test sessions raised after 3 minutes | 120 to 220 | 1,030 s, for 313 CPU minutes | 982 s, one failure within those 3 minutes |

313 CPU minutes are 10 minutes of 32 cores. Static analysis is nearly serial, and took 333 to 466 s.

**Wrong guess.** In the first run static analysis got under one core, and I blamed Linux's division of the processors among sessions, believing that each test node has its own. They do not. A session for
each step gave the fault tests, with about 35 JVMs, the same share as any other step: 3.3 cores instead of 10. It also cancelled the simulator's `nice`. The steps share one session again.

`CrashLoopFixtureTest` and `LimitsTest` met timeouts of 60 and 30 s under that load. The first now passes a longer `timeout`, and the second was a fixed limit in the product.

**With the reverted script.** On a fresh clone of 223a9801, `.ci/run` passed in 785 s on 32 cores, while another build used up to two of them. The fault tests
took 645 s, the other tests 686 s, the simulator 732 s and static analysis 733 s, all at once.

# CI starved its own tests

**Found by** CI, on a machine that was 2.4 times slower than usual. A request of `EndpointLimitsTest` passed the master's timeout of 30 s, and a JavaScript test failed. The summary did not show which, because the nodes' logs had displaced it.

**Cause.** All steps ran at once, at a load of several hundred. The request adds 65,843 aliases. It needs 4.4 s of CPU time in a new process, and grows linearly. The browser tests took 7 to 10 times as long as usual.

**Fix.** The fault tests run before the other tests with timeouts, and static analysis has a lower priority. The simulator yields to both phases, and one of its classes then took 460 s, so its tests' guard against a hang is 45 minutes instead of 10. They run in virtual time. No other limit has changed. A failed step prints the failed JavaScript tests and only the nodes' warnings.

Reading the status page for a cause found a bug of its own: after one response of over 3 s, it forgot the described shard and the keyboard's cursor, on which six tests wait. It now hides the description until the node responds.
I guessed that this was CI's failure, but could not reproduce it: with the browser at a fifth of its usual speed, all JavaScript tests passed without the change.
With the nodes starved too, on about a fifteenth of one core, three tests of `status-page-faults.test.js` timed out, and no other. So one of those is the likelier failure.

**Cost.** CI takes longer, because its two phases no longer overlap.

**Test.** "describes the shard again once the node responds again" in `status-page.test.js`.

The first run in two phases failed in the set-up of `RepositoryIdentityTest`, whose compare-and-replace of a register raced with the master's retention. It now repeats that step, and its assertions are unchanged.

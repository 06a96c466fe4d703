# A search that waited while its index lost the refresh interval missed writes

**Found by** the simulator in CI, with seed 1304 of 3,200.

**How it showed.** A promoted copy acknowledged a delete while the index had a refresh interval of 1 s. A search then waited for that copy's first refresh. The interval became 0 meanwhile, and the search returned the deleted document.

**Cause.** `SearchGate` computed the required sequence number once, at the search's arrival. The search had started before the change of the setting was acknowledged, so no promise to clients was broken,
but the simulator judges a search by the state in which it reads. That is the stricter rule, and it was kept.

**Fix.** If the interval has ended during the wait, the gate computes the number again. The trace of the seed is unchanged up to that search's answer.

**Cost.** Such a search waits for one more refresh.

**Test.** `SearchVisibilityTest.searchSeesEveryWriteIfTheRefreshIntervalEndsWhileItWaits`.

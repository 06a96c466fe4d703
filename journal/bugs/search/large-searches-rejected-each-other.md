# Large searches rejected each other

**Found by** a load test of [request memory](../../decisions/request-memory.md): with 48 clients, only 2 or 3 responses of 52 MB completed in 8 s.

**Cause.** A search reserves response memory part by part, on several nodes. Concurrent searches each held a part, and all failed on a later one.

**Fix.** `SearchRetries` releases what a rejected search holds, and repeats such searches one at a time after a random backoff. Reserving the
whole response first is impossible, because its size is unknown. Waiting for memory while holding some would deadlock.

**Cost.** Under memory pressure, a 429 can come up to 5 s later, and a search can run six times. A search with one reservation above a limit
still fails at once. One whose reservations exceed a limit only together is repeated in vain.

The first version did not repeat the only search of a coordinating node, nor one that the limit of aggregations or of the whole node had rejected, so searches
of different coordinators still failed together. The rejecting node now says whether the reservation would fit alone.

**Tests.** `SearchMemoryTest.completesSeveralLargeSearchesThatEachFitAlone` and `completesLargeSearchesOfDifferentCoordinators`.

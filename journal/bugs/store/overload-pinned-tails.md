# Overload ended nodes, because searches kept flushed tails

**Found by** an independent stress test: 40 writers and 30 searchers ended two or three of three nodes of 512 MB within 90 s.

**Cause.** Two heap dumps had about 450 MB of live objects, of which the node had reserved 150 and 229 MB. Nearly 300 MB were tail
segments, with the arrays that they had outgrown and the sorted orders of their terms. Slow searches and pending fetches kept
them, but a tail left the account at its flush. One long search also delayed the expiry of all later pending fetches. The
coordinator kept each result both encoded and decoded, and kept it after the response while a hedged request was unanswered.

**Fix.** A flushed tail counts until its last reference, at twice its size for the older arrays and the orders. While the node
is over its limit, a search that has kept such a tail for 100 ms gets a 429, and a pending fetch that keeps one is dropped. A pending
fetch ends with its fetch or at its own expiry, and its hits are counted. The coordinator drops what it no longer needs.

**Cost.** The load now gets 429s: 316 of 1,973 responses in one run. A second fetch from one node becomes a new search.

**Tests.** `StoreFaultTest.countsAFlushedTailInTheNodeMemoryUntilItsLastSnapshotIsClosed` and `SearchMemoryTest`.

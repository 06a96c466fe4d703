# A hedged opening leaked reader contexts (US1)

**Found by** an independent test of the search fixes.

**How it showed.** Under searches with `collapse.inner_hits`, a node that paused for 150 ms at a time reached the limit of 1,000 contexts in 45 s, and then refused scrolls and such searches.

**Cause.** A node that lost its shards to a hedge kept the context for 150 s. That was harmless at the rate of scrolls, but every such search now pins readers.

**Fix.** `ReaderLeases` receives each response to the opening, also after the round, and releases the readers of a node that the context does not use. A release at the end of the round would not do: the node opens readers in a pool, so the release could arrive first.

**Cost.** One message for each unused response. The readers of a node whose response is lost still wait for their expiry.

**Test.** `SearchConsistencyTest.releasesThePinnedReadersOfANodeThatAnswersAfterTheHedge`.

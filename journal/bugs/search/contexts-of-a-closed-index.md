# A point in time returned hits of a closed index

**Found by** an independent test of jobs. Scrolls and the read block had the same gap.

**Cause.** Blocks were checked only when a context was opened.

**Fix.** Each request of a context checks the current blocks of its indices. The context stays open, so a scroll continues once a read block is lifted.

**Cost.** One lookup for each index of a request.

**Test.** `SearchApiTest.refusesTheOpenContextsOfAnUnreadableIndex`.

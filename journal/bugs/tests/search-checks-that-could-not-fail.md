# The history checker accepted wrong pages and orders

**Found by** a review of the fault tests.

| symptom | cause | fix |
|---|---|---|
| A history passed although no point in time or scroll had succeeded | Every kind of search was one type of event | The event names its kind, and each kind must succeed with at least two hits |
| A later page could report a failed shard or a timeout | Only the first page's `_shards` was recorded | Every page must have all shards |
| A server could ignore `sort` | The response, and not the request, selected the value whose order was checked | The request selects it; it must be present, and a sort value must be the hit's write ID |

A fault may end every point in time of a short run. So the final reads repeat each kind on the recovered cluster until it succeeds,
with the pages of a point in time through another node. The load's operations and random numbers have not changed.

**Cost.** A few requests at the end of a run. A history that an earlier release has stored names no kinds, and gets the earlier checks.

**Tests.** `SearchHistoryCheckerTest.rejectsARecordingInWhichOneKindOfSearchNeverHadTwoHits`, `detectsAnIncompleteLaterPage`, `detectsAnIgnoredSort` and `detectsHitsInTheWrongOrder`.

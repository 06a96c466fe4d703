# `deletes: apply` kept a document that had moved under 0.3.0 (O13)

**Found by** an independent test of 0.4.0. A new index had 6 of 8 listings twice, without a conflict.

**Cause.** The job looked for orphans only if the destination was old. Here the source's record lacked the former routing.

**Fix.** It also looks if the source precedes format version 4, and reports each orphan as a conflict.

**Cost.** Such a reindex looks up each ID in every shard of its destination. It was not measured.

**Test.** `ReindexUpgradeTest.reportsTheFormerRoutingOfAnEarlierSourceInANewDestination`.

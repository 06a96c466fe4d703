# A live reindex failed on routed edits, and misled other jobs

An independent test of jobs found these, without any fault.

| how it showed | cause | fix | test |
|---|---|---|---|
| Moving a listing to another routing ended the job with "the source has two documents". | The new version overtook the delete, which is in another stream. | A write since the job's start replaces the other shard's document. If both stay, the counts differ and the alias does not move. | `LiveReindexTest.followsADocumentThatMovesToAnotherSourceShard` |
| A delete without the document's routing ended it with unequal counts. | Only an operation with a routing was sent to the destination's other shards. | Once the job has copied a routing, or has lost a batch, every edit is. | `LiveReindexTest.followsADeleteWithoutTheRoutingOfItsDocument` |
| Under 30 routed edits/s, a job at 200 documents/s never swapped. | The throttle charged an edit once for each shard. | It charges it once. | `SwapScenarioTest.throttleOfASwapCountsAnEditOnceForAllShards` |
| An expired tombstone refused writes after the swap. | It was copied at age 0. | One that precedes the job and has expired is omitted. | `LiveReindexTest.copiesNoExpiredTombstone` |
| A `_reindex` from the alias failed when the old index was deleted. | The swap waited only for writers. | It waits for readers too. | `SwapScenarioTest.swapWaitsForAReindexThatReadsTheSource` |

**Cost.** The first, second and fourth fix need format version 3. A slow reindex from the source delays the swap.

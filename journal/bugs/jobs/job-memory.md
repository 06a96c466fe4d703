# Jobs exhausted the heap, and stalled their owner

Independent tests of jobs and of large clusters found these on real processes.

| how it showed | cause | fix |
|---|---|---|
| Six reindexes, or one with IDs of 500 characters, ended a node with a heap of 512 MB, also after each restart. | The lists of matches were counted in matches, and admitted while they were still empty. | They are counted in bytes against an eighth of the heap, when their search starts. One list keeps an eighth of that. |
| A reindex from 2,000 shards ended the destination's primary when its replica caught up. | The record of cursors is stored as a routing, which no size estimate counted, so a batch of "1 MB" held hundreds. | The estimates of an operation count its ID and its routing. |
| A write by query over 12,000 shards took 14 to 28 s of its owner's data loop. | After each batch, the owner looked up the primary of every waiting stream. | `ReadyStreams` groups them by node. |

**Cost.** On a small heap, a shard with many matches is searched more often.

The size of the record of cursors has [its own entry](quadratic-job-cursors.md).

**Tests.** `JobScenarioTest.listsOfMatchesStayWithinTheirBytes` and `LogIndexTest.sizeOfAnEntryIncludesItsRouting`.

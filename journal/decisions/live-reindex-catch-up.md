# A live reindex that catches up

## Problem

Two nodes held 3,000 listings of 150 KB. Under 1,500 price updates a second, a quarter of their capacity, the alias had not moved after 90 s, and the job reported no remaining time.
It copied the whole source of each edit, nothing slowed the writers, and a pass ended only at the current end of a shard.

## Options

| option | verdict |
|---|---|
| Omit the values that preceded the job's position | Rejected: a document that is edited before the job reaches it has no copy yet, and the job does not know which those are. |
| Read heads, compare their digests with the destination's, and read only the other documents whole | Chosen. It keeps no state, and costs one request to the destination in a batch with large values. |
| The token bucket of recoveries | Rejected by reading: it blocks a shard whose stream waits for the others, and its burst of 20,000 operations keeps every pass long. |
| End each pass at the operations of its start, and limit the write rate if passes do not shrink | Chosen. Each limit halves the next pass, and a throttled job sets none. |

## Measured

All nodes shared 4 cores of a machine whose load average was 80 to 340, so only the large differences count. The first two rows ran alternately.

| build | alias moved after | p99 of the bulk requests |
|---|---|---|
| before | not in 90 s, in 3 runs | 163, 394, 272 ms |
| patches, and a limit after any two stalled passes | 36, 31, 57 s | 3.5, 4.2, 7.4 s |
| the same, but no limit while the job copies the existing documents (one run) | 26 s | 235 ms |

The last run reported no limit, so patches and bounded passes suffice for this load. The limit alone is tested only in the simulator, with small documents.

**A wrong guess.** We took passes that do not shrink for a job that falls behind. But the first copies of the edited documents are spread over several passes, and that work is finite.

**Found while building it.** If the master lifted a hold during the last pass, that pass followed the writers without end. It now fails, and the job tries again.

**Tests.** `CatchUpTrackerTest`, `ReindexScenarioTest.liveReindexSlowsFasterClientsUnlessItIsThrottled` and `LiveReindexTest.followsTheEditsOfLargeListings`.

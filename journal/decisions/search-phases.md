# Explicit search phases, and one retry policy

**Problem.** `SearchExecution` (739 lines) kept its phase in counters and null fields, so a new phase had to edit most of it. `ScatterRound` (732 lines) mixed
the accounting of shards with sends, timers and the choice of copies, and could be tested only through a simulated cluster. Five mechanisms repeated a search, each
with its own comparisons of HTTP statuses: hedging, the second pass, `searchAgain`, the failover of pinned readers, and `SearchRetries`.

## Phases

The phases are not a pipeline: a quota that was too small, a failed fetch and an inexact terms aggregation all need another query.

| option | verdict |
|---|---|
| Each phase names its successor, as in OpenSearch | A new phase edits its predecessors, and each backward edge is written again. |
| **A list, and one rule: after any phase, return to `QueryPhase` if a query is requested** | Chosen. Later phases run again, and skip what they already have. |

**Wrong guess.** I first put the fetch after the refinement, so that a discarded query's page would never be fetched. But a node keeps the readers
of a page for only 200 ms plus four times its latency, and a long reduction would outlast that. So `FetchPhase` comes first, and `TopHitsPhase` is a phase of its own.

**Cost.** After a failed fetch, the new query waits for the other fetches of that round, where it used to start at once.

## Retries

`RetryPolicy` holds every decision and limit, and performs no I/O. The failover of pinned readers and the retry after a memory rejection are now one mechanism, a new
`SearchAttempt`, whose end also releases the pinned readers. `ShardAttemptTracker` checks in production that each shard ends in one result or one failure.
`ShardAttemptTrackerTest` runs 3,000 random event sequences through it.

A stalled shard used to ask its refusing copies again after a quarter of the round's age. That is now the shared `Backoff`, from 10 ms to 1 s, on the 50 ms timer of hedging.

`FailureKind` is derived from the status, so no stored or wire record changed. **Wrong guess:** one kind for 401 and 403. A write whose index became blocked while its
outcome was unknown reports a 503, and one whose credential was deleted must report the 401; a test caught that.

# An earlier attempt of a write ran after the write was answered

Two independent tests, of client histories and of delayed messages, found this on real processes.

## How it showed

- A first attempt arrived, or left its wait for a mapping change, after the client had the answer of the retry. A `_create` that had
  got a 409 brought a deleted listing back, and a `PUT` was applied twice.
- After a failover that discarded 20,000 uncommitted operations, a retry was applied twice.

## Cause

A primary remembered its last 1,024 answers and the request IDs of its last 16,384 operations, and took a first attempt that
neither table had for a new request. A retry was checked against the table's horizon, but the coordinator got its bound from a
sequence number that could be uncommitted, and from a comparison of two monotonic clocks.

## Fix

An earlier attempt is dangerous only once a retry of its request has begun in the same term, and retries are rare. So `AttemptTable`
remembers only retries. What it evicts becomes a wider refusal: of the sender's earlier calls, and then of all calls from earlier
states. Both orders are logical, and need no new message.

A retry names a commit point that its coordinator knew before the first attempt. A primary reports only committed sequence numbers.

| other option | verdict |
|---|---|
| A deadline in each attempt | It needs synchronized clocks, and misses an attempt that waits on the primary. |
| Ordered request IDs, and the highest evicted one | A copy that has restarted or was rebuilt does not know the IDs before its log. |
| The primary returns a first attempt whose bound is old | A dead primary returns nothing, and that is when the bound is needed. |

## Cost

A write to a shard from which its node has had no recent response takes one more round trip, without an fsync. A commit point is
recent for 10 s on a quiet shard, and for 250 ms during an import. With 250 ms everywhere, the extra messages cost a starved node
one more copy in `SlowNodeScenarioTest`, in 1 of 16 seeds. The request needs format
version 3, so a cluster keeps the comparison of clocks until its upgrade is finalized. An attempt that waits on a node while 4,096
retries pass it can be refused, and is sent again.

## Tests

The simulator draws request tables of 8 to 64 entries, and delivers attempts after a reset of their connection. Before the fix, 29 of
2,000 seeds failed. The counterexamples are `WriteScenarioTest.firstAttemptThatArrivesAfterItsConflictAndManyNoOpsIsRefused`,
`FailoverTest.attemptThatWaitsForItsMappingIsRefusedAfterItsRetryAndManyNoOps`, `FailoverTest.uncommittedHorizonIsNotReportedAsCommitPoint`,
`DocumentCoordinatorTest.retryNamesTheCommitPointFromBeforeTheFirstAttemptAndTrustsNoClock` and `AttemptTableTest`.

Release 0.4.0 changed this design; see [request-times](../../decisions/request-times.md).

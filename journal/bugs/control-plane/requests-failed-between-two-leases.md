# Requests failed between two state leases

**Found by** reading every use of the lease, after [one such failure](../operations/deleted-credential-during-a-lease-gap.md) in CI. That fix is sound, because
secrets are random and never return, but it covered one path. A lease of 150 ms lapses at each pause of a node, and these paths still took a lapse for an isolation.

| request | got | fix |
|---|---|---|
| any with a `timeout` or `master_timeout` below the lapse, such as 0 | 503 | `awaitLease` waits at least 1 s while the node has had a lease in the last 5 s. One caller had its own minimum, which is deleted. A shard's search keeps its 10 ms, because it moves to another copy. |
| a write with a credential whose deadline passed during the lapse | 503 | `WriteDispatch` suspends its shards until the wait for the lease has ended. |
| a wrong credential or a forbidden index, if any state version arrived during the lapse | 503 instead of 401 or 403 | The check is repeated on the leased state. Before, the two versions were compared. |
| a credential that was created during the lapse | 503 | The connection defers the request and admits it again under the lease. It reads no further input meanwhile, so no body of an unknown client is buffered. |
| a check that failed after the request had already been under a lease | a second wait, or a 503 | One lease is enough for all refusals of a request, because each later state has every change from before it. |

Searches, gets, refreshes, jobs and health needed no change.

**Left.** A body that names an alias which only the missed state permits is refused with a 503, because the request has been parsed by then.

**Tests.** `CredentialTimingTest`, `WriteAuthorizationTest.expiredWriteWaitsForTheLeaseThatItsAuthorizationNeeds` and
`StateLeaseScenarioTest.writeWithATimeoutOfZeroWaitsForTheEndOfALapse`. Half of the simulator's final probes, which permit no failure, now delay every lease reply by 120 or 400 ms.

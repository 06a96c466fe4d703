# A delayed write executed in its alias's former index

**Found by** a script on real processes. A write waited for its shard while an operator moved the alias, got the acknowledgement, and copied the old index.
The write then succeeded in the old index, and the alias never showed it.

**Cause.** Only the coordinator knew the name that the client had used, and it resolved that name once. A swap, a deleted index and a new filter each had a special
case of its own, and a plain `_aliases` request had none. For the same reason, a write by an index's own name got a 404 across a restore, and so did a `_refresh` across a deletion.

| option | verdict |
|---|---|
| Check in the coordinator before each attempt | It passes the script, but not a test that delays the attempt in the network. Kept, for a write that waits on the coordinator. |
| The primary also requires the state lease | It would stop a cut-off sole primary too. Rejected: nobody can read that shard meanwhile, so the write counts as earlier than the move, and every alias write would depend on the lease. |
| Drain every primary, as a block does | Moving an alias away from a red index, the usual remedy, would never be acknowledged. |
| The primary checks the aliases, and the change drains the active primaries | Chosen. |

**Fix.** A request names its aliases, and the state version in which it resolved them (`ResolvedAliases`). The primary refuses items whose alias has changed since,
both when it takes a batch and before it appends it. A retry first gets the results that the log has. The refusal is the one failure of `Rerouting`, which also stands for a
removed index and a swap, and `WriteExecution` then resolves the name again, with a new check of the authorization.

- The request's own `stateVersion` was the first idea, and is wrong: a retry carries a later version than its routing.
- An alias's version on the old index does not rise if another index becomes its write index, so the primary also checks the write index.
- Comparing the states before and after a change would not drain for a repeated request. The indices come from the request's actions instead.
- An earlier entry held that a delayed write must not reach an index that was deleted and created again. The write is concurrent with both changes, and a delay in front of the
  node has the same effect, so that rule protected nothing. A name that no longer exists is still a 404, and creates no index.
- The 503 for every write whose alias got a filter is gone. The repeated authorization already refuses the credentials that the filter confines.

**Cost.** Each shard of a request carries its alias names. An alias change takes one more round trip to the nodes of its indices. In format version 3 the names are dropped, so only
the coordinator's check and the refusal after a swap apply until the upgrade is finalized.

**Tests.** `AliasChangeScenarioTest`, `AliasFaultScenarioTest`, `WriteBlockTest.writeThatIsBeingResolvedGetsNoSequenceNumberAfterItsAliasHasChanged`,
`IndexReplacementTest.sendsAnUnexecutedWriteToTheRestoredIndexOfItsName` and `MaintenanceFailoverTest.refreshFollowsItsAliasIfItsIndexIsDeletedMeanwhile`.

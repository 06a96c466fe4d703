# Searches were partial although an in-sync copy ran

**Found by** the availability benchmark: about 190 partial searches when only the elected master could not reach both copies of a shard,
and 30 to 51 in each restart of all nodes.

**Cause.** A coordinator asked only active copies. A copy is inactive while its node is marked offline, and between a restart and its verification.

**Fix.** A shard without another copy now uses one on an offline node that answers a probe. That node has no state lease, and may have missed
its removal. So the coordinator reads the state from the master after the search has begun, through a request that changes nothing and for which
the master confirms its leadership. A write is acknowledged without a copy only after the copy's removal has committed, so a copy that is in sync
in that state has every earlier write. The request names the process, mapping and settings of that state, and the node refuses it if it lacks them.
The coordinator's own state would not do, because it can lack the removal.

If all in-sync copies have restarted and their nodes are online, a search waits for their activation.

**Cost.** Such searches take a round trip to the master, with one request in flight for each coordinator. The first search of a dead node waits
up to 500 ms for the probe. A restarted shard that stays red delays searches during 30 s. The new messages need format 3, so offline
nodes are not searched until an upgrade from 0.2.0 is finalized.

**Tests.** `InactiveCopyTest`, `StateLeaseScenarioTest.inSyncCopyAnswersWhileItsNodeIsMarkedOffline`, and the counterexample
`offlineCopyIsNotSearchedAfterARemovalThatTheCoordinatorHasMissed`.

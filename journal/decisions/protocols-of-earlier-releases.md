# Deleting the protocols of earlier releases

## Problem

Release 0.3.0 compared the format version with 3 in 46 places, so that it could run beside 0.2.0. Each comparison kept a second
protocol with known defects. Their data must still open, and the admin and repository APIs must work before the finalization,
because a dead node or an unmounted repository can block it.

## Options

| option | verdict |
|---|---|
| Keep writing version 2 until the finalization, and delete only the data plane's gates | A rollback stays possible, but the master's requests, the witnesses and the repository API keep both protocols. That is about half of the gates. |
| The master sets version 4 in its first entry | It needs a new record to remember that documents are not yet served, and nothing could block it. |
| **Nodes speak version 3 from their first start; the state keeps its old version until the finalization** | Chosen. No record changes. `formatVersion < 3` in the state is the marker, and `getEncodingVersion` gives the version of new entries. |

The cost is that the first start marks the directory, as the upgrade from 0.1.0 always did. `FirstReleaseCheck`, which refused
that start beside a running 0.1.0, is gone with the rest, so the copies of step 2 are the only way back.

## What was not obvious

- A node of 0.3.0 with an empty directory sends version 2 until it hears version 3. If this release only dropped those messages,
  such a node could never join in the middle of a rolling upgrade. So the first dropped message gets a reply to no call.
  The first attempt put `Unit` in that reply. A process that has not registered `Unit` drops the reply before it adopts the
  version, which the transport test showed. The reply is now empty.
- One gate was about stored data, not about a peer: a log of 0.2.0 can name forgotten witnesses. It stays, on `NodeFormat.isFinalized`.
- **Most unit tests of `replication`, `master` and the search coordinator ran the protocols of 0.2.0,** because their scripted states had
  the default version 2. With the gates gone, five tests failed, all in their set-up or in a bound of the old protocol:

| test | cause | change |
|---|---|---|
| `AllocatorTest`, two cases | The model had no primary that removes its last replica. | `ModelMaster` removes retiring copies. |
| `FailoverTest.holdsWriteUntilRemovalOfReplicaIsApplied` | The primary needs witnesses first, and the test cuts it off from the state. | The set-up assigns them. |
| `RecoveryTest.shardThatCannotCommitDoesNotPinTheWal` | Its second shard was a sole copy, whose witness was cut off. | That shard has a replica. |
| `WriteSemanticsTest.stalledReplicaCausesRejectionsAndOneRemoval` | It counted the witness requests too. | It counts removals. |
| `SearchCoordinatorTest.stopsWaitingForFrozenNodesOnceTheyAreMarkedOffline` | Version 3 probes an offline node for 500 ms: 2,053 ms against a bound of 1,700. | The bound includes the probe. |

## The same step for 0.3.0, in release 0.5.0

Nodes now speak version 4 from their first start, and a state of version 3 awaits its finalization. 25 gates are gone, and with them the 5 s lease, the request for a
commit point, the unfragmented relay, the reindex rules of version 3, and the check of repositories before a finalization.

- A directory of version 3 loses its `formatClusterUuid` when it is marked as version 4. Otherwise its messages would tell an unfinalized node of 0.4.0 that its cluster is finalized.
- Three places wrote `getLatest()` on purpose or by habit, which 0.4.0 could not have read before the finalization: `confirm-stopped`, the consent to a master's move, and the segments of the shared index.
- A reindex that was planned in version 3 can still run in a finalized cluster. It ends with a 409, because its rules are the ones that lose changes.
- `ReindexUpgradeTest` used the deleted rules to create its input. It now opens `0.3.0-moved-copies.zip`, which release 0.3.0 wrote for the same cases.
- The never-written shard of 0.3.0 was recognized by the state's version 3, which the last node to join no longer sees. The directory's previous version counts too. A node that is killed between its first start and its join
  loses that evidence, and the empty shard then needs an operator.
- `PublicationScaleTest` froze the last data node, and assumed that it stores no witness marks. With grantors in its first version the random draws changed, and it did: each master sent it one mark for each commit, 79 in 4 s.
  The test now freezes the last node that stores none, with the same limits.

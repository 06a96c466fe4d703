# The checks and scenarios of the tests at 0.4.0

## The test of each promise

| | promise | checked by |
|---|---|---|
| **P1** | A write is acknowledged only after every in-sync copy has fsynced it. It is never lost or rolled back while one in-sync copy survives. | `LOST_WRITE`, `STALE_GET` |
| | A retry inside the cluster applies once. | `REPEATED_WRITE` |
| | A write that is reported as failed has no effect. | `FAILED_WRITE_APPLIED` |
| | The items of one ID in a bulk request run in order, under any names and routing values, and sending the retryable ones again undoes no later one. | `BULK_ORDER`, `RETRY_UNDOES_WRITE`, `ItemOrderTest` |
| | After an alias change is acknowledged, no active primary executes a write through the former alias. | `AliasChangeScenarioTest`, `AliasFaultScenarioTest` |
| | An answer with `wait_for_active_shards` means that as many in-sync copies hold the write. | `RequiredCopiesTest` |
| | After a write block or a close is acknowledged, no document of the index changes. | `WriteBlockTest`, the simulator |
| | A write without an external version never causes the conflict of a newer one. | `ExternalVersionTest` |
| | A write by query touches only documents whose current version matches. | `WriteByQueryTest` |
| | An older external version cannot bring a deleted document back for 7 days (`index.gc_deletes`), whatever the wall clocks do. | `SOLD_LISTING_RETURNED`, `TombstoneExpiryTest` |
| | `_reindex` carries external versions and tombstones into its destination, in any order of jobs, and deletes nothing there without `dest.deletes`. | `ReindexVersionTest`, `ReindexMergeModelTest`, `ReindexDeletesTest` |
| | `_reindex` copies each matching document that exists throughout the job, also if its routing changes, or reports that it cannot. | `ReindexUnderEditsTest`, `ReindexScenarioTest` |
| | A job survives the restart of any node, and counts each document once. | `DurableJobTest`, the simulator |
| | Clients of an alias lose no edit in a live reindex, and every other promise holds across its swap. | `--live-reindex`, `LiveReindexTest`, the simulator |
| | A successful snapshot holds every write that was acknowledged before it was requested. A restore never serves a damaged shard. | `SnapshotFaultTest`, `SnapshotApiTest`, the simulator |
| **P2** | A copy that missed acknowledged writes is never promoted, and all copies converge. | as P1; `DIVERGENT_COPIES` |
| | Without an in-sync copy, a shard refuses writes, health is red, and `allocation/explain` names the node that it waits for. | `ProcessFaultTest` |
| | No timeout promotes a restarted copy, a copy that cannot show that it is current does not serve, and a copied data directory never replaces the running original. | `OldDiskScenarioTest`, `JoinRefusalTest` |
| **P3** | Each node applies state versions in order, and a version has one content. | `STATE_ORDER`, `STATE_HASH` |
| | An acknowledged index, mapping or alias change is never undone, and every node that serves clients has it. | `METADATA_UNDONE` |
| | A node refuses another cluster's masters, and masters that have lost a state version that it applied. It keeps its data. | `ClusterFormationTest`, `JoinRefusalTest` |
| **P4** | A get returns the latest acknowledged write. The gets, writes and compare-and-sets of one document are linearizable, conflicts and 404s included. | `STALE_GET`, `WRONG_WRITE_RESULT` |
| | A search that starts after a write was acknowledged sees that write, through any node and on any copy, even one that is cut off, unless the index sets `refresh_interval`. | `STALE_SEARCH`, `RemovedCopyTest` |
| | A search that starts after a refresh sees every write acknowledged before that refresh, on any copy and with any `refresh_interval`. The same holds for a write with `refresh=true` or `wait_for`. | `STALE_SEARCH` |
| | No read returns a write that is later rolled back, or a source that was not written. | `DIRTY_READ`, `WRONG_CONTENT` |
| **P5** | A search names each failed shard. Its hits and total are exactly those of the successful shards. | `SHARD_ACCOUNTING`, `SILENTLY_PARTIAL_SEARCH` |
| | A scroll fails rather than skipping or repeating a hit. | the same; `WRONG_CONTENT` |
| | After the faults end, the cluster becomes green without an operator. A node with retained files takes no copy of that shard until an operator decides. A stale replica receives no file copy until each lost document is overwritten or deleted. | `NO_RECOVERY` |
| | A fault makes a valid write, get or search fail only with 429, 503 or 504. Only a request for data that is corrupt on a last copy or lost, or a defect of the server, gets a 500. | `UNEXPECTED_ERROR` |
| | Healthy shards keep serving while a master, or all of them, is down. | `ProcessFaultTest` |
| | An in-sync copy keeps answering searches while the other copies are down, also without a master, provided that it reaches more than half of the lease witnesses. | `StateLeaseScenarioTest` |

## The history checker and the fault tests

| part | content |
|---|---|
| writes, alone and in bulk requests | Index, create, update, no-op update, delete and compare-and-set on 128 contended keys; the retryable items of a bulk request are sent again. New keys that are written once, so that no later write hides a loss. Listings that are sold and then published again with an older external version. |
| reads | Gets, multi-gets, searches (scored, sorted, with facets), scrolls and points in time, often through another node than the preceding write or refresh |
| metadata | Index creations and deletions, fields and aliases; each node's state version and hash every 50 ms |
| with `--live-reindex` | The index is an alias, which one live reindex after another moves. A compare-and-set with a token from an earlier index must have no effect. |
| at the end | A wait for green, a get of every key, a scan of every copy, and every kind of search |

Every write stores a unique number and receives a `_version`, so the responses give the order of each
key's writes, and no search over orders is needed. A history in which some kind of request never
succeeded fails as `INCOMPLETE_HISTORY`. `HistoryCheckerTest` plants a violation of every rule.

Every search must see the writes acknowledged before it, during faults too. A no-op, a conflict or a 404 acknowledges the version that explains it.
Hits must be in the requested order, across pages too, and every page of a scroll or a point in time must have all shards. The scores themselves are not checked.

| test | faults |
|---|---|
| `ProcessFaultTest` | One or all nodes killed; pauses; two or all masters down; only a stale copy left; draining; a rolling restart |
| `PartitionTest` | An isolated primary; a minority with the master; one-way and partial partitions |
| `DiskFaultTest` | Empty and old disks on data nodes and masters, also returning before the intact ones |
| `ClientFaultTest` | A fault at a fixed step of a write block, a bulk request, a write that requires all copies, or a scroll |
| `FileCopyFaultTest` | A cancelled move, and one that resumes after its master, its target and its source are killed |
| `PatchFaultTest` | Failovers, a rebuild and a replay while updates omit their documents' large values |
| `RandomFaultTest` | Overlapping faults in a seeded order, also across live reindexes |

## The simulator

In release 0.1.0, each of 28 safety rules, disabled alone,
made a seed fail; `journal/decisions/simulator.md` lists them.

| part | what each seed draws |
|---|---|
| cluster | 1, 3 or 5 masters, which may hold data; 2 to 5 data nodes; WAL segments of 8 to 64 KB; tight or loose memory limits; request tables of 8 to 64 entries, or of the real size; frequent or rare store commits and Raft compaction; clock rates up to 10% apart |
| requests, to every node | index, create, update, delete, compare-and-set, external versions, no-op updates, required copies, bulk with its retryable items sent again, write blocks, get, refresh, search; index creation and deletion, explicit and dynamic mappings, replica counts, moving a copy, draining a node |
| process faults | kill; power loss of one node, inside a disk operation, or of all nodes; graceful stop; pause; CPU starvation; one stalled loop or pool; wall-clock jumps |
| network faults | two-way, one-way, partial and pairwise partitions; resets; loss, repetition and reordering; loss or delay (up to 30 s) of one kind of message; attempts of writes that arrive after a reset of their connection |
| disk faults | stalled, slow, full, failed fsync, store errors |
| destroyed disks | empty, old, or with a corrupt WAL block, store, Raft log or metadata file; often returning before the intact nodes |

A run enables a random subset of the faults for 8 to 45 s. They overlap, and a third of them start on a particular
kind of message. Then the faults end and the checks below complete.

| promise | check |
|---|---|
| P1 | Whenever an operation is applied, acknowledged or read, every in-sync copy has it on disk. All stores apply one sequence. No synced WAL record is gone after a restart. No acknowledged write is missing, none is applied twice, and none that was reported as failed is applied. |
| P2 | Only an in-sync copy is promoted, with a new term. A shard never loses its last intact copy unless an active one remains. |
| P3 | Each version has one hash, and each node applies versions in order. After every event, no node with a lease lacks an acknowledged change of the metadata, its own offline mark or a removal of its copy. |
| P4 | Writes, conflicts, no-ops and gets of each document are linearizable. A search sees a committed prefix that includes every write acknowledged before it. With a `refresh_interval`, it includes those acknowledged before a completed refresh. |
| P5 | Each shard of a search is either reported as failed or contributes all its documents. |
| liveness | Within 180 s and with no operator: all masters vote, all shards are green, all requests are answered, and stale files, readers and WAL segments are released. Every node then serves every kind of request, and all copies are equal. In a quarter of the runs, replicated indices must also serve with one node powered off. |

- Only one master's disk is destroyed at a time, and never that of a sole master. A master whose Raft header or
  membership file is corrupt refuses to start; the run then gives it an empty disk, as an operator would.
- If the faults destroy every in-sync copy of a shard, it may stay unavailable but must not answer wrongly. The run
  then uses `accept_data_loss`, and requires green.
- A shard is exempt if a disk that was rolled back without evidence holds an in-sync copy, no intact copy is active, and either the
  disk of a second in-sync copy is bad too, a witness can have lost marks of that process, or the cluster has one data node. These are the limits
  described in Guarantees. The faults and the in-sync sets decide the exemption, never a result.
- The run discards retained files as an operator would, but only of a shard that has started a new history.
- Lucene, REST, Netty, scrolls, aliases and aggregations are not simulated. Tasks take virtual CPU time only under a `CpuModel`, and each
  runs to its end, so data races inside a node are not explored.

## Failure scenarios

| | scenario | tests |
|---|---|---|
| 1 | The master dies while it publishes a version | `PublicationTest.masterKilledAtEveryStepOfAPublicationLeavesOneHashChain` |
| 2 | A voter that missed an acknowledged change runs for election | `RaftElectionTest.laggingVoterCannotWin` |
| 3 | An entry of an earlier term reaches a majority but does not commit | `RaftElectionTest.entryOfAnEarlierTermCommitsOnlyWithOneOfTheCurrentTerm` |
| 4 | A voter is partly connected; a leader can send but not receive | `RaftElectionTest.partiallyConnectedVoterDoesNotDeposeAHealthyLeader`, `RaftElectionTest.leaderThatCannotReceiveStepsDown` |
| 5 | A voter loses power after it answers; an fsync completes for overwritten entries | `RaftDiskTest.committedEntrySurvivesPowerLossOfAllVoters`, `RaftDiskTest.fsyncOfOverwrittenEntriesMakesNothingDurable` |
| 6 | A voter returns with an empty disk | `RaftDiskTest.wipedVoterNeitherVotesNorBootstrapsUntilALeaderAddsIt` |
| 7 | The leader fails during a change of voters | `RaftDiskTest.voterChangesCommitSinglyAcrossLeaderFailures` |
| 8 | A committed entry is corrupt on one voter | `RaftDiskTest.voterWithACorruptEntryWaitsForAllOthersAndIsRepaired`, `RaftDiskTest.soleVoterWithACorruptEntryStops` |
| 9 | Deltas are lost, repeated, reordered or compacted away | `PublicationTest.appliesInOrderDespiteLostRepeatedAndReorderedDeltas`, `PublicationTest.nodeBehindTheHistoryFetchesASnapshotFromAFollower` |
| 10 | A node rejoins while it is being removed | `FailureDetectionTest.nodeThatRejoinsDuringItsRemovalStaysOnline` |
| 11 | An index is recreated while a node is away and writes are delayed | `ClusterScenarioTest.recreatedIndexGetsNeitherOldDataNorDelayedWrites` |
| 12 | Concurrent writes give a field two types, and a replica's mapping lags | `WriteSemanticsTest.oneFieldTypeWinsAndReplicaAwaitsTheMapping` |
| 13 | A replaced primary resumes after a pause | `FailoverTest.rejectsWriteAndRemovalFromStalePrimary` |
| 14 | A replica misses a write while no master is reachable | `FailoverTest.holdsWriteUntilRemovalOfReplicaIsApplied` |
| 15 | A replica's removal and the primary's failure share one batch | `FailoverTest.waitsForFailedPrimaryWhenRemovalSharesItsBatch` |
| 16 | Replicas have different tails, and the new primary also crashes | `FailoverTest.copiesConvergeAfterSuccessorCrashesDuringResynchronization` |
| 17 | A restarted replica knows an old commit point when it is promoted | `FailoverTest.restartedReplicaKeepsWritesAboveItsRememberedCommitPoint` |
| 18 | Writes continue while an in-sync addition is pending | `FailoverTest.countsCopyWhoseAdditionIsPendingOrTimedOut` |
| 19 | An in-sync addition arrives after a restart or a new term | `FailoverTest.masterRejectsAdditionOfRestartedCopy`, `FailoverTest.masterRejectsAdditionFromEarlierTerm` |
| 20 | The last in-sync copy returns empty or truncated | `RecoveryTest.lastCopyOnEmptyDiskLeavesShardUnavailableUntilOverride`, `RecoveryTest.lastCopyWithoutItsStoreIsNeverPromoted` |
| 21 | Source and target of a primary relocation apply states in either order | `FailoverTest.relocationNeverHasTwoWritablePrimaries` |
| 22 | An older write arrives after a delete | `WriteSemanticsTest.tombstoneRefusesOlderExternalVersionAfterFailoverAndRestart` |
| 23 | A write's response is lost, and the coordinator retries | `FailoverTest.retryAfterFailoverDoesNotUndoLaterDelete`, `FailoverTest.retryBeyondTheRequestTableIsNotExecuted` |
| 24 | A no-op update depends on an unreplicated write | `FailoverTest.noopWaitsForTheWriteThatItMatches` |
| 25 | An isolated or paused primary receives a get | `ReadSafetyTest.isolatedPrimaryNeverAnswersGetWithOlderValue`, `ReadSafetyTest.confirmationFromBeforeAPauseDoesNotAnswerALaterGet` |
| 26 | A get overlaps a write that a failover discards | `ReadSafetyTest.neitherGetNorSearchSeesWriteThatFailoverDiscards` |
| 27 | A search reaches a replica that has left the in-sync set | `ReadSafetyTest.removedReplicaIsUnreadableWhenRefreshCompletes` |
| 28 | A refresh overlaps a copy's recovery | `ReadSafetyTest.recoveredCopyIsReadableOnlyPastEarlierRefreshes` |
| 29 | A shard is unassigned, silent, or lost between query and fetch | `ClusterScenarioTest.searchUsesAnotherCopyWhenANodeDiesBetweenQueryAndFetch`, `ClusterScenarioTest.searchReportsUnassignedAndSilentShardsAsFailed` |
| 30 | All nodes lose power during disk operations | `RecoveryTest.acknowledgedWritesSurvivePowerLossAtAnyDiskOperation` |
| 31 | An fsync fails | `RecoveryTest.failedFsyncStopsTheNodeWithoutAcknowledging` |
| 32 | A disk fills, or a store fails | `FullDiskTest`, `StoreFailureTest`, `RecoveryTest.lastCopyWithFullDiskKeepsItsWrites` |
| 33 | A file copy loses its source or receives a corrupt chunk | `RecoveryTest.fileCopyRestartsAfterCorruptChunkAndLostSource` |
| 34 | Recovery runs under a bandwidth limit | `RecoveryTest.fileCopyRespectsTheCeiling` |
| 35 | Wiped masters form a new cluster | `ClusterFormationTest.dataNodesRefuseTheClusterOfWipedMasters` |
| 36 | 400 nodes with 24,000 copies join at once | `PublicationScaleTest.joinsChangesAndAnUnreadSocketCauseNoElectionAndNoFullState` |
| 37 | The master's work takes longer than an election timeout | `PublicationScaleTest.joinsChangesAndAnUnreadSocketCauseNoElectionAndNoFullState` |
| 38 | Closing a shard blocks for minutes | `RecoveryTest.nodeKeepsFollowingTheStateWhileAStoreCannotClose`, `ClusterScenarioTest.nodeAppliesStatesWhileClosingAShardBlocks` |
| 39 | A replica's disk stalls while its heartbeats continue | `WriteSemanticsTest.stalledReplicaCausesRejectionsAndOneRemoval` |
| 40 | Writes and searches exceed capacity | `WriteSemanticsTest.stalledReplicaCausesRejectionsAndOneRemoval`, `ClusterScenarioTest.excessWritesAndSearchesAreRejectedAndCopiesStayInSync` |

These rules each close a violation that the design has without them:

| rule | tests |
|---|---|
| A metadata change is acknowledged only when no lease on an earlier state is left | `StateLeaseTest.minorityIslandStopsServingBeforeAChangeIsAcknowledged`, `StateLeaseTest.newDataNodesDoNotOutvoteAnIslandThatPollsTheOldSet` |
| The eight rules of the state lease | `LeaseRuleScenarioTest`, `LeaseVoterChangeTest`, `LeaseUpgradeScenarioTest` |
| In-sync changes are compare-and-set on an epoch, and a requested copy counts at once | `FailoverTest.delayedAdditionFailsAfterLaterEpoch`, `FailoverTest.countsCopyWhoseAdditionIsPendingOrTimedOut` |
| An answer that writes nothing passes the barrier and waits for the commit point | `FailoverTest.stalePrimaryReportsNoVersionConflict`, `FailoverTest.noopWaitsForTheWriteThatItMatches` |
| A write is acknowledged only when every copy knows that it is committed | `SearchVisibilityTest.writeToThreeCopiesWaitsUntilEachKnowsThatItIsCommitted` |
| A copy is added only with every operation that a replica may have committed | `SearchVisibilityTest.copyIsNotAddedWithoutAWriteThatOnlyTheReplicaHasCommitted` |
| A copy answers searches only under the state lease, from a recent enough reader | `StateLeaseScenarioTest.copyWithoutAStateLeaseRefusesTheSearchOfANodeThatHasOne`, `SearchVisibilityTest.restartedCopiesServeOnlyAfterTheInheritedLogIsCommitted` |
| A write is acknowledged only when no removed copy can answer a search | `StateLeaseScenarioTest.writeWaitsWhileTheRemovedCopyRenewsItsLeaseFromNodesThatLackTheRemoval`, `RemovedCopyTest.restartedPrimaryWaitsForARemovalBeforeItsRestart` |
| A refresh passes the barrier, and waits until removed copies have lost their state lease | `ReadSafetyTest.stalePrimaryCompletesNoRefresh`, `StateLeaseScenarioTest.refreshWaitsWhileTheRemovedCopyRenewsItsLeaseFromNodesThatLackTheRemoval` |
| A restarted master votes only once its disk is shown to be current | `RaftDiskTest.voterWithAnOldDiskDoesNotVoteUntilItHasPolledAllOthers` |

## Running tests

`bin/test` compiles a source only if its text has changed, or the interface of a type that it references, in any module. It
compares contents, so it is also right after a rebase. Its classes are in `MODULE/target/out`, apart from Maven's, and the tests'
output is in `target/test-logs`. `bin/test --help` lists the selectors and options. Maven's `test` and `verify` phases run the same
tests with the same JVM options, one module after the other.

`bin/verify` compiles once with `bin/test`, and then runs the fault tests, the other tests, the simulator and the static analysis:
in parallel with 16 cores or more, and otherwise one after the other. `.ci/run` adds the differential, client, S3, conformance
and tarball steps, which start when the server is packaged. A failed step stops no other. The command prints the time of each step
and, at the end, every failure. Each step's log is in `target/step-logs`, and a process that outlives its step is killed.

Tests reserve free ports, so several runs can share a machine. Java tests take them from `PortAllocator` (20000 to 31999), and
scripts from 19000 to 19999, unless `WULAN_TEST_PORT` names the first port.

`SearchCasesTest` in the `engine` module runs tables of searches with their expected results, on tails and
on sealed segments. To add a case, edit a file in `engine/src/test/resources/wulan/engine/cases`. A case
in which OpenSearch answers differently says how, under the key `opensearch`. `RecordedRequestsTest`
replays HTTP requests with OpenSearch's recorded responses.

`DifferentialTest` checks those tables against a real OpenSearch 3.5. It also compares 6,000 seeded
random searches: queries, sorts, global statistics, aggregations, highlights, full-text queries on every
type of analysis component, and numbers at the limits of each type. This command, which CI runs, installs
OpenSearch with micromamba, starts it and runs the test:

    bin/test-differential
    bin/test-differential -Dwulan.differential.seed=7 -Dwulan.differential.count=5000

`SearchFuzzTest` checks that no mutated search gives a 5xx. To fuzz with Jazzer:

The tests run each Jazzer target on its seeds. To search for new failures, one target at a time:

    JAZZER_FUZZ=1 bin/build -pl engine -am test -Dtest='SourceProcessorTest#acceptsOnlyWhatLuceneCanIndex'
    JAZZER_FUZZ=1 bin/build -pl rest -am test -Dtest='BulkParserTest#failsOnlyWithStatus400'
    JAZZER_FUZZ=1 bin/build -pl state -am test -Dtest='DateFormatTest#failsOnlyWithStatus400'

    bin/build -pl consensus,coordinator -am test -Dtest='Raft*,wulan.coordinator.cluster.*Test' -Dwulan.seeds=1500
    bin/build -pl fault-tests -am test -Dtest=MasterKilledMidPublicationTest -Dwulan.rounds=20

The first runs the named scenarios and random faults in simulation, including a master killed after every message
of a publication. The second kills real masters with the last version on half of the nodes, and on the master alone.

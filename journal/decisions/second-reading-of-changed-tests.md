# A second reading of the changed tests

**Problem.** A test may be replaced only by one as strict, which someone other than its author has checked. A reader who wrote none of these changes read each modified or deleted
test line since 3274a4d4, and the earlier changes without a second reading. The verdicts are **as strict**, **forced** (weaker because of a documented rule change) and **hiding** (weaker, and a bug lost its test).

No change hides a lost write or a wrong answer. Three hid an open stall or refusal, and each of those now has a test that is expected to fail.

## Changes since 3274a4d4

| change | verdict | now |
|---|---|---|
| `JoinRefusalTest.restoreMasterBackups` waits 1 s before a witness restarts. | **Hiding.** The witness had restarted together with all masters, which now ends the lease that the test requires. Release 0.4.0 kept serving. The guarantees state [this cost](closed-witnesses.md), but it was no known issue and had no test. | A row, and `LeaseKnownIssuesTest.searchesSurviveAllMastersAndADataNodeAtOnce`. The old timing still checks the refusal of the masters. |
| The test of blocked store reads blocks a call on a file instead of any work of the task. | **Hiding.** Its limit is stricter, 7 s instead of 100 s, but the old fault still causes no failover. | The old case is `primaryWithBlockedPoolThreadsFailsOver`. |
| `LostTombstoneTest` runs in format version 4, and lost its expected failure. | **Hiding.** Parity fixes only later segments. | `aWriteFindsTheVersionThatItReplaces` is back. |
| `LeaseRuleScenarioTest` runs in format version 4. | Weaker, and forced for only 6 of its 25 cases. No case checked these rules in the format of a new cluster. | All cases run in both versions. The six open the witnesses in the later one, and all 50 pass. |
| Six tests of `StateLeaseScenarioTest`, `StateLeaseTest` and `JoinRefusalTest` open the witnesses first. | Forced: an island gets no lease while the others are closed. Their assertions are unchanged. | The refresh, the metadata change and the clone have a case with closed witnesses, as the write had. |
| `WitnessSelectorTest` lost its expected failure for zones of 5 and 1. | Forced. The selection is unchanged, and `WitnessLossScenarioTest` requires the writes themselves. | What remains, with most masters in the smaller zone, is in `LeaseKnownIssuesTest`. |
| `RestartScenarioTest` and `offlineMarkIsRequired` also drop the reports of a renewal. `FailureDetectionTest` cuts the links from all masters. | Forced: one broken link no longer evicts a node. The limits are unchanged, and `BrokenLinkScenarioTest` has the old fault of the last one. | `brokenLinkToASoleMasterEvictsNoNode` shows what remains. |
| The simulated operator discards retained files only while a master runs. | Weaker than needed. A request without a master cannot be answered, but the same condition also skipped the check that the files are rightly retained. Seed 357 could not be reproduced: seeds 1 to 600 pass on that commit with the old condition. | The check runs without a master too. |
| `BlockCacheBatchesTest` and two cases of `BlockFileTest` are deleted. | Forced: no task is refused any more. The new bound is 33 MiB above the capacity instead of 64 MiB. | The deleted expected failure is back, and passes. |
| `ReferenceIndex` reads no source of a deleted document of 1 KiB or more. | Weaker than needed: only its large values can be gone. | It compares the small values. |
| `copiesASegmentWithAnUnreadableDocument` became `UnreadableLastCopyTest`. | As strict. Its fix was withdrawn, so `copiesTheOtherDocuments` is expected to fail, and has a row. | |
| `CorruptStoreTest` needs 70,000 corrupt bytes to lose a tombstone. Two cases of `LostDocumentTest` and `CorruptLargeValueTest` run in format version 4. | Forced by the parity. The small damage now has to be repaired, as do two copies without a restart. | |
| `PartialReindexTest` expects a 409 where it expected the removal of an older copy, and where an archive's job succeeded. | Forced: the two cases have the same inputs, and the archive has the only copy. The older copy stays, but is reported. | |
| `IncompleteDestinationsTest` expects `UNKNOWN` for two cases. | As strict, and an alias no longer exempts a case. No test covered the refusal of a restore for `UNKNOWN`. | `LiveReindexFixtureTest` has it, on a snapshot of 0.4.0. |
| `MembershipFileTest` rolls back to 0.4.0 instead of 0.2.0. | Forced: no earlier release is a target of a rollback. It requires exact positions now. | |
| `DurableJobTest` drains the job's owner instead of a fixed node, but no longer stopped that node. | Stricter for the drain, and weaker than needed for the stop. | It restarts the owner. |
| `FatalSearchTest`, `FullDiskReplayTest` | As strict. The old inputs now pass, and larger ones are expected to fail. | |
| `RpcTest`, `LongStringTest`, `OwnTextTest`, `RevokedCredentialTest`, `ShardRoutingTest`, `pausedMarkWitnessGetsFewMessages` | Stricter, or moved unchanged. | |
| The publication tests raise the limit of copies, `MetadataLimitsTest` bypasses the master's checks, `ReindexScenarioTest` gives its credential a grant, and `ControlPlaneCluster` reports disks of 100 GiB instead of 100 bytes. | As strict. Only their set-up would violate a new check. | |

## The last changes before 0.5.0

Another reader, who wrote none of them, read these.

| change | verdict | now |
|---|---|---|
| `DifferentialTest` gives the peer a flattened graph as the index analyzer of `synonym_filter`. | Forced. The rules, requests and comparison are the same. But earlier indices still store the tokens of the flat filter, which nothing compared any more. | `analyzesFlatSynonymsAsThePeerDoes` |
| Ten cases of `administration.txt` have 1,024 wildcards instead of 2,000 or 4,000. | Forced: larger lists are a 400, so these are the largest that run. They accept any status that is no server error, so they would also pass if the limit refused them. | |
| `ResponseFormatTest` parses its 5,000 wildcards as an accepted filter. | As strict: the input, the result and the timeout are the same. `WildcardLimitsApiTest` has the 400 of a client. | |
| `UnreadableLastCopyTest` lost the tests of retained commits, and the expected failure for a large value. | Forced for the retained commits, which are gone. The other loss was needless, because that bug is open. | `copiesAStoreWithAnUnreadableValue` is back. |
| `LiveReindexTest` no longer gives the source the destination's rule in each case. | As strict. The eleven cases keep their types, and four are new. Two cases of their own have the late rule. | |
| `GroupCommitTest` replaced `WritePacerTest`, and sends only whole batches. | Weaker. On 1,000 independent writes a second, a node makes 2,418 fsyncs in 10 s, where the old test allowed under 2,000. With a primary and a replica on the node it makes 4,035, against 1,250. The old bounds need the delayed fsyncs that [request batches](request-batches.md) have replaced. | `independentWritesShareFsyncs` has both loads again, with bounds 5% above these counts. |

## Earlier changes

| change | verdict |
|---|---|
| bb100981, `SharedIndexTest` | As strict: the same merge, with an exact count of hits. |
| `omitsNoDocumentThatKeepsMoving` | As strict. One seed can have over two duplicates, but each needs a cause, and their sum is bounded at 9 instead of 80. |
| `DestructiveFaults` | Stricter: half of the faults are the old ones, and the others destroy the redundancy too. |
| `ResultPageApiTest` | Forced: partial results need a parameter. The refused `search_after` is the behaviour of 0.4.0. |
| `FieldVariantTest` | As strict: the mapping is refused instead of the first document. |
| `PercolatorTest` | Forced where patterns replace unmapped names, which are refused now. Otherwise stricter: an assertion of a wrong answer became one of the right answer. |
| `MasterReductionTest` | Its expected failure had come to check only the health, which an empty shard would satisfy. It reads the document again. |
| `UnreadableRecordTest` | As strict. It waits for a deletion in the background, which it now requires. |
| `NewShardScenarioTest` | Forced: the deleted case needed a running cluster of format version 3, and `ReindexUpgradeTest.startsAShardThatWasNeverWritten` has it for a full restart. Two corrupt blocks are needed because of the parity. |

## Weakenings from before 0.4.0

| weakening | today |
|---|---|
| Three outside scripts needed more nodes or slower faults. | They pass unchanged [since witnesses are closed](../bugs/control-plane/most-lease-witnesses-stalled-writes.md), and were not run again for this reading. A fourth still stalls on the witness of a sole master: `soleMasterRestartsWhileAWitnessIsDown`. |
| The simulator's check of availability waited until no node was slow. | As strict again: d8217f60 removed that wait. Its probes still wait for earlier writes, and shards with two undetectable rollbacks are still exempt, which the guarantees exclude. |
| Fault tests that allow no failed request wait for a warm cluster. | Still weaker. The refusals of cold nodes are a known issue without a test, because they depend on the machine's speed. The other fault tests check the history of a cold cluster. |
| A schedule no longer rolled back a disk beside a shrunken in-sync set. | Restored as `DiskFaultTest.promotesNeitherAStaleCopyNorTheOldDiskOfTheOnlyInSyncCopy`: the shards stay red, and no write is lost once the current disk returns. |
| `PublicationScaleTest` allowed 180 messages to a frozen node instead of 20. | Still weaker, because other nodes ping it. Nine senders sent 100, and the test allows under 130. Of those, 99 check its liveness, and under 5 others are allowed. |
| `rejectsSearchesOnceTooManyWaitForReadableCopies` allows 503s for a tenth of the searches. | Still weaker for the last 151 ms of 900, which the retry policy forces. A second test allows only 429s, at any time, if the copies become readable after 500 ms. |
| A frozen slow node was detected after 6 s instead of 1.5 s. | Its test allows writes to wait 4 s. The target of 1.2 s is an expected failure beside it. Without an earlier late answer, writes waited 1.9 s and the mark took 5.9 s, and a further test allows 2 s and 6.5 s. |
| Nine scenarios were adjusted after failing with other seeds. | Judged from [their record](../bugs/tests/scenarios-passed-only-with-their-seed.md) only: they corrected a set-up, except that `WriteMessageCountTest` ignored the kinds of periodic messages. It now counts those too: 600 writes added none. The expected failure for rare packet loss passes only if writes recover with all of eight seeds. |

## Known issues without a test

This reading added expected failures for twelve rows: the loss of most lease witnesses, that of all masters with a third of them, unequal zones, blocked pool threads, the link to a sole master, a large relayed request,
the witness of a sole master, the only returning copy, a corrupt tombstone, the swap without masters, a frozen slow node and a mistyped zone. These rows have none:

| rows | reason |
|---|---|
| The JIT compiler's crash, the heap of a cold node, the burst of TLS connections | They cannot be reproduced on demand. |
| Cold nodes, a zone of hundreds of nodes, hosts with half of their CPU time, a starved HTTP loop, one overloaded index, a rebuild under load | They are latencies of real processes, and no test asserts speed. |
| A start while the name server is down, a reindex onto a copy of 0.3.0, the end of a Kafka sink's task | They need a name server for whole nodes, a data directory of that release, or Kafka Connect. |

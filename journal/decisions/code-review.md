# Code reviews against Lucene, Netty and the JDK

Two models that wrote none of the code read it for wrong results, lost data, reference counts, publication
between threads, interrupts, iterator contracts, fsync, buffer ownership, unbounded memory and authorization.

| review | read | checked against |
|---|---|---|
| first | `transport`, `wal`, `rest.http`, `rest.security`, the route tables, the node runtime, most of `engine.store`, the segment caches, the request paths of `coordinator`, the write path of `replication` | Netty's 4.2.21 sources; the bytecode of Lucene's `IOUtils.fsync` |
| second | `consensus`, `replication`, most of `master` and `coordinator.cluster`, the tail segment, document parsing, mappings, query compilation, aggregations, the array search, sorting and fetching | 49 searches, chosen from suspicions, sent to OpenSearch 3.5 too |

Neither read the highlighters (except `fvh`), most analyzers, most REST parsers, `bench` or `fault-tests`.
Lucene's iterator contracts were not compared with its sources. The evidence for them is in tests: `CheckIndex`, and
the comparison with an index that `IndexWriter` built (`ReferenceIndex`).

## Fixed by the first review

Each test failed before its fix, except the one for the connection limit, which was not run before.

| defect | effect | test |
|---|---|---|
| `IOUtils.fsync`, and so `FSDirectory.syncMetaData`, ignores a failure for a directory | A commit that was not durable released its part of the WAL | `LuceneStoreProviderTest.reportsFailedFsyncOfStoreDirectory` |
| A failed removal of a WAL segment was never repeated | A gap between segments, which replay reports as corruption | `SegmentFilesTest` |
| `Bootstrap.connect(host, port)` resolves on the calling loop | A slow name server stopped the loop that connects | `TransportTest.servesOtherNodesWhileHostNameLookupBlocks` |
| Sources were unbounded in `_search`, `_msearch`, `_mget` and `collapse` | One request ended a 512 MB node | `LimitsTest.refusesResponseThatDoesNotFitInHeap` |
| A bulk was admitted by its own size, not by what its updates rewrite | 1,000 updates of a 1 MB document ended the primary | `LimitsTest.rejectsLaterUpdatesOfBulkThatRewritesTooManyBytes` |
| Each `_cat` sort key nested a comparator | 8,100 keys overflowed the data loop's stack and halted the node | `LimitsTest.sortsTableByRepeatedColumn` |
| `filter_path` was cubic in a run of `**` | 400 of them got no response within 25 s | `ResponseFormatTest` |
| `pretty` and `filter_path` read back with Jackson's string limit | A 500 for a stored string over 20 MB | `ResponseFormatTest` |
| A GET from an image or a frame has no `Origin` | Another origin could flush indices or open scrolls | `HttpGuardTest.refusesGetThatPageOfOtherOriginTriggers` |
| HTTP connections were unbounded | Clients could take the file descriptors of the WAL and the stores | `LimitsTest.closesConnectionsOverLimit` |
| A failed start kept the directory lock and the loops | Affects nodes inside a JVM that continues, as in tests | `DataDirectoryTest.releasesDirectoryAfterFailedStart` |

## Fixed by the second review

Each test failed before its fix.

| defect | effect | test |
|---|---|---|
| `lenient` caught the exceptions of pattern and fuzzy limits | A `query_string` over all fields, which is lenient by default, returned 0 hits and no failure for `/[a-z]{1,3000}/`; OpenSearch matches it. It is now a 400 | `ExactTermsAndLimitsTest.lenientQueryReportsAnExceededPatternLimit` |
| A number in `date_range` or `missing` was always read as milliseconds | Wrong counts on a field with `epoch_second` or `yyyyMMdd` | `ExactTermsAndLimitsTest.numericDatesOfAnAggregationUseTheFormatOfTheField` |
| A fraction was detected in the text of a double, which can have an exponent | `missing` values of 0.0001 and 12345678.5 were truncated on an integer field | `ExactTermsAndLimitsTest.fractionalMissingValueOfAnIntegerFieldIsNotTruncated` |
| A log that pinned the WAL was rewritten whole, even if it only awaited a flush or the opening of its store | During a force merge or a restart, all of a shard's unflushed writes were read into the heap and written as one record, repeatedly | `WalRetentionTest` |
| A committed write kept its bytes in the write budget while it awaited its refresh (found by the simulator) | Other writes to a green shard got a 429 | `WriteSemanticsTest.committedWriteThatAwaitsItsRefreshCausesNoRejection` |
| A connection to a restarted node counted as proof that its earlier process lives (found by the fault check on real machines) | The dead process stayed online for up to 1.5 s, and received the only copy of a new shard | `FailureDetectionTest.restartedNodeIsMarkedOfflineBeforeItsNextProcessJoins` |

Two fixes have no test of their own. An invalid decimal `format` in `docvalue_fields` threw the exception after which a
searcher verifies all checksums. And the simulated runtime kept stopped processes; see
[the simulated scale](simulated-scale.md).

## Suspected, and no defect found

- Authorization: each route without an `Access` checks every index that it touches, or touches none. A
  query-string `index` never replaces the path's. A scroll or point-in-time ID includes its index
  expression in the lookup key, so an altered expression matches no context.
- A routing value of 3 MB, far over Lucene's term limit, is written, flushed and counted.
- An expired tombstone cannot expose an older write: a merge keeps it while an older segment has the ID.
- Reference counts of segments, snapshots and files, and publication in the tail's writers (by reading).
- Raft's votes, snapshots, voter changes and log file; the tail's readers; the array search (all by reading).
- A pending move to a node that is forgotten in the same batch: the supervisor drops that copy before the commit.
- Date histograms at a midnight change of offset, `top_hits` on a sorted index, and `global` without matches equal
  OpenSearch's.

## Left

- A new shard whose only copy is assigned to a dead process, and whose node then returns with an old disk, needs
  `accept_data_loss` although it was never written. Starting it again if its creation is unacknowledged is not safe:
  a new master's acknowledged version can be lower than the true one.
- The rewrite of a log whose store has failed is not bounded in size. Without it, that log would pin the WAL.
- A retry of a mapping update has no request ID. After an election it can repeat over a concurrent change of the same
  parameter.
- Differences from OpenSearch: `ids` inside `nested` matches nothing. `terms` on more than 1,024 IP addresses, and
  `_id` among the `fields` of `multi_match` or `query_string`, are a 400. A `missing` value is rounded to a `float` or
  `half_float` field's precision. A fractional number in a date range is truncated, where OpenSearch refuses it.
  `hard_bounds` applies to keys that include the `offset`.

The second and third items come from reading, and were not reproduced.

## Style

- About 400 methods with one-word, non-verb or metaphorical names were renamed with a tool on javac's symbol table. The
  call count of every method was equal before and after, so no call moved to another overload. `close` and `main` keep
  the JDK's names.
- Split: `ShardSupervisor` (`RoutingRequests`, `ShardDescriptions`) and `TokenFilters` (`Stemmers`, `SynonymRules`).
  `LocalCopy`, the longest file at about 600 lines, was not: its store life cycle and roles share most fields.
- Now written once: the conversion of a blocking task's exceptions, the decoding of geo points (five places), the
  galloping search over postings, and decimal patterns (four places).
- Not merged: the iterators of `TailDocValues`, which extend different Lucene classes; the scan loops of the geo filters,
  which would need a virtual call for each document; and the in-memory stores of the replication tests and the
  simulator, which would need a module of their own. Other repeated runs are signatures and option declarations.
- Unused members were deleted. Six getters remain that only tests and the simulator call, because they show
  memory accounting, the use of the array search, and durable positions.

## The review of 0.4.0

A third model, which wrote none of the code, read the change since af1abdec in the order of risk. That change adds about 75,000 lines of
main code, and the review read about a third of them. It found no defect that loses data, returns wrong hits or stops a node.

| area | read | not read |
|---|---|---|
| lease | the module, `LeaseService`, `LeasedClusterView` | `StateApplier` |
| writes | `replication.write`, `RequestTable`, `ReplicationGroup`, `Replica`, `VersionPolicy`, `WriteDispatch`, `ItemOrder`, `WriteAheadLog`, `SegmentReplay`, `QuorumRegister` | recovery, `InSyncTracker`, `ReindexConflictPolicy`, `jobs` |
| storage | `engine.store.shared`, `Section` and its references, `RingCache`, `HitCache`, `StoreMaintenance`, `StoreCommitter`, `DeferredIndex`, `MemoryBudget`, `BackgroundBudget` | the index format, merges, `StoreState` |
| threads and network | `DetachableEventLoop`, `Connection`, the relays, `HttpConnection`, `HttpExchange`, `CodecGenerator` | `Rpc`, `SearchPool` |
| searches | scatter, retries, admission, `NodeQuery`, `SharedSearch`, `api.page`, the percolator, most of `engine.vector` | the kernel, aggregations, suggesters, analysis, the SIMD code |
| scripts | `script.library`, `CompiledScript`, `JsonValues` | the parser and the compiler |
| others | the S3 change, snapshot retention, `Publisher`, `EarlyMarks` | the rest of `master`, most REST handlers, `bench`, the simulator |

Of the libraries' sources, only `netty-buffer` 4.2.21 was searched: its allocators never call `inEventLoop`, so a change of a loop's owner does not affect them.
The source archives of Lucene 10.6.0 and `netty-common` could not be downloaded. The other contracts of Lucene, Netty, S3 and the JDK were judged from
the reviewer's knowledge and from stack traces, not from their documentation.

### Random requests

Reading found one defect, and random requests to one node found the other five. The generators are not in the repository.

| requests | check | result |
|---|---|---|
| 57,000 combinations of the new features, two thirds with mutated values | no 500 | [the plain highlighter beside `rank_feature`](../bugs/search/rank-feature-and-plain-highlighter.md) |
| 710 valid random index definitions, each with documents and about 25 requests | no 500 | [three defects of highlights](../bugs/search/highlights-of-empty-texts.md), and [one of term vectors](../bugs/api/term-vectors-of-an-unanalyzable-text.md) |
| 13,000 pages with `collapse`, `promote`, `rescore` and `hybrid` | pages by `cursor` and by `from` equal one large page | no difference |
| 4,000 searches with and without the shared index | equal responses | 11 differed. The 8 that were examined differed first in an explanation's doc ID or order of `dis_max` clauses |
| 9,700 generated scripts | no 500, which invalid bytecode would cause | none |

The defect from reading: after a late result had replaced two others, `ShardAttemptTracker` returned their shards out of order, against the contract of `IndexShards`.
No answer was wrong, because a node sorts its shards. `ShardAttemptTrackerTest.returnsTheShardsOfSeveralDroppedResultsInOrdinalOrder` failed before the fix.

### Tests that had been loosened

| test | now |
|---|---|
| `CancellationTest` | It covers a `match` of the default size again, on texts whose score bounds no document reaches. On the earlier, equal texts such a search now ends within four checks, so there is nothing to cancel. |
| `DetachableEventLoopTest.hasOneOwnerThroughManyTakeovers` | It forces 20 takeovers beside the random ones, and checks that another thread runs the loop in each. |
| `SearchCoordinatorTest.rejectsSearchesOnceTooManyWaitForReadableCopies` | "Only 429 for 900 ms" cannot hold, because `RetryPolicy` ends the wait for a copy after 749 of the 999 ms, and 957 of the 10,000 searches then get their 503. The test requires only 429 up to 749 ms, and then that every other failure is that 503, for under a tenth of the searches. It stays weaker for those 151 ms. |

### Style and leftovers

- Six test classes of over 600 lines are split, with the same test methods. `RandomRequests` has 694 lines and one job, and stays.
- Now written once: the identity of seven queries (`IdentityQuery`), and the renaming of an alias. The other repeated runs that were examined are
  constructor arguments, signatures and delegations, and the score bound of `SharedTermWeight` and `FieldStatistics`, which is in a hot loop.
- Two unused methods and an unreachable handler are deleted. A count of each name's uses found no other member that nothing calls; about ten serve only tests.
  The code for format version 3, such as `LegacyRevocation`, stays for the rolling upgrade.
- The value `feedback` of `cluster.routing.recovery.throttle` keeps its name. Clusters of 0.3.0 have stored it and refuse any other, so a new name would be a second
  one for the same mode. The budget that it selects still follows the node's traffic.

## The second review of 0.4.0

A fourth model, which wrote none of the code, read the riskiest parts that the third had left, checked the libraries' contracts, and compared random searches on real nodes.

| defect | found by | effect |
|---|---|---|
| [A scorer was used after a failed script, and scripts failed on other nesting levels](../bugs/search/scorer-after-a-failed-script.md) | random saved searches | A nested query silently lost its hits, and a percolation of nested listings failed. |
| [A connection without a socket was closed off its loop](../bugs/operations/connection-closed-off-its-loop.md) | Netty's source | A race on a lane's maps, in a process without file descriptors. |
| A periodic task ended silently after an exception | the JDK's contract | No path to such an exception is known. `PeriodicTasks` now logs it and continues, and `ArchitectureTest` allows no other way to schedule one outside `bench`. Stopping the node was rejected, because no failure of a shared index may fail a shard. |

| area | read | not read |
|---|---|---|
| searches | the changed classes of `engine.plan`, two thirds of those of `engine.search`, the score functions, `VectorKernels`, `ExactSum`, `ScriptValues` | the rest of `engine.search` and `engine.index`, the collectors of aggregations, suggesters, analysis |
| storage | `engine.store.shared` again, the mergers of `engine.index.format`, `DocIds`, `DocRuns`, the block cache, `StoreState`, `CommitReceiver` | the writers and the other readers of the format, `store.tail` |
| recovery | `replication.recovery`, `InSyncTracker` | |
| jobs | the scheduler, the workers, the second pass, the swap, `JobBatchResolver`, `SkipLedger`, `ReindexConflictPolicy` | `JobPlanner`, `JobStarter`, `MatchLists`, the rules of format version 3 |
| scripts | the parser and the compiler | |
| master | failure detection, membership, acknowledgements, `LoadModel`, `MovePacer`, `Vacancies` | the rest of the allocator, `master.shard`, `master.metadata` |
| others | `transport`, `S3BlobStore`, `Rpc`, `SearchPool`, `StateApplier`, and every change of the server's code from 29deba66 to 87bcc472 | most REST handlers, `bench`, the simulator |

Three changed tests had a second reading and were accepted: the simulator's wait before its probes, the `field_value_factor` case of `CancellationTest`, and `PublicationScaleTest`.
The last one still allows the master under 20 messages to a frozen node, but all senders together can now send under 180.

### Contracts of the libraries

| library | source of the facts | result |
|---|---|---|
| Netty | public copies of `AbstractBootstrap`, and of `SingleThreadIoEventLoop` from before the release of 4.2; neither is 4.2.21 | The defect above. The loop tests its thread through `inEventLoop`, which `DetachableEventLoop` overrides. Each buffer that `transport` allocates goes to a channel, which releases it. |
| JDK 25 | `src.zip` | An arena's scope is the session that each of its segments refers to, so the cleaner of `SectionImage` cannot run early. No product code interrupts a thread, so no interrupt closes a file channel. A failed fsync of a directory is reported. The vector kernels were only read. |
| S3 | the SDK's documentation of `If-Match` and `If-None-Match` | 412 and 409 both count as a lost race, and callers allow for a retry that loses against its own first attempt. Nothing uses multipart uploads. No request went to Amazon's service. |
| Lucene 10.6.0 | the bytecode of the block join, and its assertions, which were enabled in all random runs | The one assertion that failed is the first defect above. Its sources were not available. |

### Random searches

The indices had 20,000 to 120,000 documents in 3 to 8 shards, with nested objects or an index sort. Every node got the same edits between the searches. The generators are not in the repository.

| requests | check | result |
|---|---|---|
| 27,000 searches with aggregations, sorts, collapses and rescores | equal with the shared index, without it, and on release 0.3.0 | Only documented differences from 0.3.0: the edges of a box, the last digit of a sum, and `min_doc_count: 0`. |
| 27,000 searches that also use the new features | equal with the shared index, without it, and on four data nodes with replicas, while nodes are killed every 45 s | The failed script above. Otherwise only the doc IDs in the texts of explanations differ, which is probably also what the third review's three unexamined differences were. |
| 27,900 more of those on the server code of 87bcc472, with 13 kills in the cluster | the same, with explanations compared apart from their doc IDs and their order | No difference. |
| 3.3 million pairs of a saved search and a listing | a percolation matches exactly if a search does | No difference, but the failed script above. |
| 7,400 searches with scripts that fail on excluded documents | equal to the search with a guarded script, or a reported failure | No difference after the fix. |
| writes and searches on a node that could open no file for 20 s | it recovers by itself, and has at least the acknowledged documents | It did. Its writes and searches got a 503 meanwhile. |

### The shorter manual

The removed text of the guides, the reference, the guarantees and the changelog was compared with what remains. That of `docs/internals`, `observability.md`, `queries.md` and the pages on vectors, saved searches and suggesters was only searched for limits and instructions.
No promise of `guarantees.md` and no upgrade step was lost. Eighteen limits and caveats were restored, such as that the snapshots of a deleted index still expire.

`bin/bench-alerts` is right to count from the second missed snapshot, because the alert's condition begins then, and the runbook says so. The 5 s are therefore the delay of the monitoring, and not the time from a repository's failure.
That is the wait for the next scheduled snapshot, and then ten minutes of retries or one more scheduled time. The runbook now names those ten minutes.

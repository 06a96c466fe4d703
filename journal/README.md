# Journal

`decisions/` has one file for each design decision, and `bugs/AREA/` one for each bug. Each file describes the code
as it was when the file was written. `measurements/` and `details/` have the figures and the rare cases that the manual omits.
`bin/index-journal` generates this index.

## decisions

- [One admission mechanism](decisions/admission.md)
- [Which differences from OpenSearch to close](decisions/api-compatibility.md)
- [Searching on bit sets and cached arrays](decisions/array-search.md)
- [One budget for background work](decisions/background-budget.md)
- [The baseline, and how to compare with it](decisions/baseline.md)
- [Checking every answer of the load generator](decisions/benchmark-model.md)
- [The block cache frees memory by references](decisions/block-cache-references.md)
- [A task releases evicted blocks while it runs](decisions/block-cache-release.md)
- [Block checksums in private memory](decisions/block-checksums.md)
- [Options and token filters are bounded by default](decisions/bounded-by-default.md)
- [Why a bulk load is not twice as fast as in 0.3.0](decisions/bulk-load.md)
- [Merging postings and columns in bulk](decisions/bulk-merges.md)
- [Catching a copy up from the store](decisions/catch-up.md)
- [Closed lease witnesses](decisions/closed-witnesses.md)
- [Code reviews against Lucene, Netty and the JDK](decisions/code-review.md)
- [Cold processes and the collector](decisions/cold-processes.md)
- [Indexing a listing again, instead of an overlay on its columns](decisions/column-overlay.md)
- [Two mirrored groups for an index of small shards](decisions/compact-layout.md)
- [Congested hosts](decisions/congested-hosts.md)
- [What the fixes after 0.2.0 cost under a steady load](decisions/cost-of-the-correctness-fixes.md)
- [What the first fixes after 0.4.0 cost together](decisions/cost-of-the-fixes-after-0.4.0.md)
- [What the short lease and the fixes cost together](decisions/cost-of-the-lease-and-the-fixes.md)
- [What a cursor names](decisions/cursor-identity.md)
- [A search shortcut needs a declared precondition](decisions/declared-preconditions.md)
- [One analyzed form for both tails, and inversion in batches](decisions/deferred-inversion.md)
- [Short pool tasks on the thread of their event loop](decisions/detached-tasks.md)
- [Bounding what one document costs to index](decisions/document-cost.md)
- [Validating a document before it is acknowledged](decisions/document-validation.md)
- [Jobs that resume and write each document once](decisions/durable-jobs.md)
- [Choosing among whole copy sets](decisions/exact-covers.md)
- [Exact terms facets](decisions/exact-terms-facets.md)
- [One executor, with bounds and cancellation](decisions/executor.md)
- [External versions and the age of tombstones](decisions/external-versions.md)
- [Facet execution without global ordinals](decisions/facet-execution.md)
- [A `field_value_factor` skips the documents that cannot compete](decisions/factor-windows.md)
- [One oversized allocation fails only its task](decisions/failed-allocations.md)
- [Failure detection: 1.5 s without false evictions](decisions/failure-detection.md)
- [Timing every feature](decisions/feature-breadth.md)
- [One handler for each family of field types](decisions/field-handlers.md)
- [The transfer of files](decisions/file-transfer.md)
- [Formats that can change](decisions/format-evolution.md)
- [Full disks](decisions/full-disks.md)
- [A generated class for each record's codec](decisions/generated-codecs.md)
- [A node request whose cost does not follow its shards](decisions/group-requests.md)
- [A guard of the heap that needs no estimate](decisions/heap-guard.md)
- [A cache of hits instead of records](decisions/hit-cache.md)
- [Closing idle connections](decisions/idle-connections.md)
- [Imports and overload](decisions/imports.md)
- [Independent check of release 0.4.0](decisions/independent-check-of-0.4.0.md)
- [Independent check of release 0.5.0](decisions/independent-check-of-0.5.0.md)
- [Independent check of the promises](decisions/independent-check.md)
- [Analysis components, similarities and hints of real index definitions](decisions/index-definitions.md)
- [An index format that is searched in place](decisions/index-format.md)
- [Keeping groups through drains and rebuilds, and moving less](decisions/keeping-groups.md)
- [What the prototype's ranges and sparse sets gave the kernel](decisions/kernel-ranges-and-leads.md)
- [Facets on fields with many terms](decisions/large-facets.md)
- [Sources apart from the index](decisions/large-values.md)
- [A tail inverts a field when it is first read](decisions/lazy-inversion.md)
- [A live reindex that catches up](decisions/live-reindex-catch-up.md)
- [Moving an alias under edits](decisions/live-reindex.md)
- [Statistics of live documents, corrected for each deletion](decisions/live-statistics.md)
- [The highest load of `production` during the work on 0.4.0](decisions/load-of-0.4.0.md)
- [What the manual keeps](decisions/manual.md)
- [The master's CPU time in the failover of a zone](decisions/mass-failover.md)
- [One tree of memory budgets](decisions/memory-budget-tree.md)
- [A merge policy that follows the searches](decisions/merge-policy.md)
- [Metadata changes and the size of the state](decisions/metadata-changes.md)
- [The versions of a migration](decisions/migration-versions.md)
- [Modules and packages by job](decisions/modules-and-packages.md)
- [Alerts, the audit log and certificate reloading](decisions/monitoring.md)
- [Following the manual on 2 cores](decisions/new-user-check.md)
- [The control plane on hosts whose noise moves](decisions/noisy-hosts.md)
- [Surviving one bad sector on a node without a peer](decisions/one-bad-sector.md)
- [A text finds itself in every chain](decisions/own-text-alternative.md)
- [Messages and packets of a request](decisions/packets.md)
- [Paging by score after the last write](decisions/paging-and-merges.md)
- [A short loop: bin/test and parallel CI](decisions/parallel-ci.md)
- [One-way and partial partitions](decisions/partial-partitions.md)
- [Saved searches: indexed requirements, and signatures against mapping changes](decisions/percolator.md)
- [The highest load of release 0.1.0, beside OpenSearch](decisions/performance-of-0.1.0.md)
- [Placement](decisions/placement.md)
- [One budget for the route probes of all peers](decisions/probe-budget.md)
- [A benchmark of one index of the real size](decisions/production-profile.md)
- [Deleting the protocols of earlier releases](decisions/protocols-of-earlier-releases.md)
- [Publishing deltas, and knowing when a change is acknowledged](decisions/publication-and-acknowledgement.md)
- [The token graph of full-text queries](decisions/query-token-graph.md)
- [One register for the marks of voters and of sole copies](decisions/quorum-register.md)
- [File copies and the page cache](decisions/recovery-page-cache.md)
- [The recovery throttle](decisions/recovery-throttle.md)
- [Relaying large deltas](decisions/relayed-publication.md)
- [A relay instead of a removal for a broken or lossy link](decisions/relayed-replication.md)
- [The replication protocol: where it differs from the starting design](decisions/replication-protocol.md)
- [Batches of requests, aligned across the cluster](decisions/request-batches.md)
- [What a node request costs, and how far to split groups](decisions/request-cost.md)
- [Bounding the heap of request bodies](decisions/request-memory.md)
- [Allocation and stages of a search outside the shards](decisions/request-path-allocation.md)
- [The cost of a search outside the shards](decisions/request-path.md)
- [Request times replace the request for a commit point](decisions/request-times.md)
- [Restarted copies, restored masters and retained files](decisions/restarted-copies.md)
- [Restarted voters: old disks, empty disks and witness marks](decisions/restarted-voters.md)
- [Result pages and hybrid search as several rankings on one reader](decisions/result-pages.md)
- [Retention marks snapshots, and proves its ownership by a token](decisions/retention-ownership.md)
- [JVM options, codecs and the event loop](decisions/runtime-tuning.md)
- [Restarts that follow only `/_ready`](decisions/safe-restarts.md)
- [The full node count on real processes](decisions/scale.md)
- [Scatter and gather](decisions/scatter-and-gather.md)
- [Scripts are compiled to bytecode, by a parser without a generator](decisions/script-compiler.md)
- [Retried scroll pages](decisions/scroll-retries.md)
- [Where a search's time goes on full shards](decisions/search-cost.md)
- [The threads of a search, and its isolation](decisions/search-isolation.md)
- [A search kernel that ranks best first](decisions/search-kernel.md)
- [Explicit search phases, and one retry policy](decisions/search-phases.md)
- [A search sees every acknowledged write](decisions/search-visibility.md)
- [A second reading of the changed tests](decisions/second-reading-of-changed-tests.md)
- [A shared index that survives a restart](decisions/shared-index-restarts.md)
- [One derived index for a node's shards of an index](decisions/shared-index.md)
- [A state lease of 150 ms from a quorum](decisions/short-state-lease.md)
- [The control plane at 400 and 1,000 simulated nodes](decisions/simulated-scale.md)
- [The simulator: how it checks, what it found, and what it can miss](decisions/simulator.md)
- [A job selects dependent matches once](decisions/single-selection-of-matches.md)
- [Fuzzy terms, prefixes, rescoring and deep pages](decisions/site-searches.md)
- [Slow copies](decisions/slow-copies.md)
- [Late, slow and failed nodes](decisions/slow-nodes.md)
- [Slow update scripts run outside of their shard's batch](decisions/slow-update-scripts.md)
- [Slowdowns and surges](decisions/slowdowns-and-surges.md)
- [Snapshots](decisions/snapshots.md)
- [Searching the long, sorted segments of a shared index](decisions/sorted-segment-execution.md)
- [Starved coordinators](decisions/starved-coordinators.md)
- [Where the invariants of the cluster state are checked](decisions/state-invariants.md)
- [Status page](decisions/status-page.md)
- [Corruption of an open store](decisions/store-corruption.md)
- [Suggesters scan the dictionary without building automata](decisions/suggesters.md)
- [The slowest 1% near saturation](decisions/tail-latency-near-saturation.md)
- [A mutable tail segment instead of an IndexWriter](decisions/tail-segment.md)
- [Four field types as variants of existing ones, and source filters on output](decisions/type-variants.md)
- [Clusters that need no tuning](decisions/vector-clusters.md)
- [Vectors as floats and one-bit codes in the segment](decisions/vector-storage.md)
- [Merging the records of a reindex by stamps](decisions/version-stamps.md)
- [Telling a torn tail from corruption in the WAL](decisions/wal-layout.md)
- [Where the time goes at the full count](decisions/where-the-time-goes.md)
- [One derived codec for messages and stored values](decisions/wire-and-storage-encoding.md)
- [Analyzing text word by word](decisions/word-analysis.md)
- [Write blocks and required copies](decisions/write-blocks.md)
- [What remains of a write's cost](decisions/write-path-after-request-times.md)
- [CPU of a single-document write](decisions/write-path-cpu.md)
- [The messages and wake-ups of a write](decisions/write-path-wake-ups.md)
- [Retrying writes and gets at the coordinator](decisions/write-retries.md)
- [Deciding a write by query on the primary](decisions/writes-by-query.md)
- [Background work that yields, and one-time work before the first traffic](decisions/yielding-background-work.md)

## measurements

- [Availability and background work in earlier builds](measurements/availability-before-0.4.0-was-frozen.md)
- [Figures that the manual no longer has](measurements/before-0.4.0-was-frozen.md)
- [Further failover times of 0.4.0](measurements/failover-times-of-0.4.0.md)
- [Feature timings of release 0.3.0, and of the first scripts and result pages](measurements/feature-timings-before-0.4.0.md)
- [Every feature of 0.4.0 beside OpenSearch 3.5](measurements/features-of-0.4.0.md)
- [The full node count before the last round of 0.4.0](measurements/full-count-before-the-last-round.md)
- [Release 0.4.0 on 400 nodes](measurements/full-count-of-0.4.0.md)

## details

- [Details of the control plane and of placement that the manual omits](details/control-plane.md)
- [Details of the API that the reference omits](details/reference.md)
- [Details of storage and replication that the manual omits](details/storage-and-replication.md)
- [The checks and scenarios of the tests at 0.4.0](details/tests.md)

## bugs/api

- [An absent endpoint was reported as an invalid index](bugs/api/absent-endpoints.md)
- [A wildcard matched a part of an alias (TA12)](bugs/api/alias-hidden-on-some-indices.md)
- [An alias swap dropped the alias](bugs/api/alias-removals.md)
- [A restore dropped the aliases of a closed index](bugs/api/aliases-of-a-replaced-index.md)
- [A body that named a newly permitted index got a 503 during a lease gap](bugs/api/body-refused-during-a-lease-gap.md)
- [Colliding member names blocked a shard's writes](bugs/api/colliding-names-blocked-writes.md)
- [Comma-separated analysis lists were misread](bugs/api/comma-separated-analysis-lists.md)
- [An upgrade turned an alias filter into a range](bugs/api/comparison-changed-an-alias-filter.md)
- [The migration's comparison missed unrefreshed documents](bugs/api/comparison-missed-unrefreshed-documents.md)
- [`+=` replaced a list with a string (S7)](bugs/api/compound-assignment-replaced-a-list.md)
- [`exists` of the JavaScript client threw for a large document](bugs/api/compressed-response-to-head.md)
- [A confined credential's scroll took up to 200 times as long](bugs/api/confined-scroll-sorted-by-id.md)
- [Three decoders dropped a part of a request (V109)](bugs/api/decoders-dropped-input.md)
- [Updates grew a document until reading it ended the node](bugs/api/documents-grew-without-a-limit.md)
- [`100 Continue` overtook an earlier response](bugs/api/early-continue.md)
- [One item's failure failed other items](bugs/api/failures-of-one-item.md)
- [Java clients could not read some failures](bugs/api/failures-that-clients-cannot-read.md)
- [A `filter_path` within its limit blocked the request pool](bugs/api/filter-path-blocked-the-request-pool.md)
- [`filter_path` hid a failed search of an `_msearch`](bugs/api/filter-path-hid-failed-items.md)
- [A fractional number as a date was truncated](bugs/api/fractional-date-numbers.md)
- [A get with a `_shards:` preference answered a false 404 (H12)](bugs/api/get-with-a-shard-preference.md)
- [Handlers made much more of a request than its body (L6, L11, L13, R73)](bugs/api/handlers-multiplied-a-body.md)
- [The high-level client could not rethrottle a job](bugs/api/high-level-client-rethrottle.md)
- [The high-level client could not take or restore a snapshot](bugs/api/high-level-client-snapshots.md)
- [The high-level REST client and Spring Data did not work](bugs/api/high-level-client.md)
- [An HTTPS node accepted the origin `http://HOST`](bugs/api/https-node-accepted-an-http-origin.md)
- [Exclusions that excluded nothing](bugs/api/ignored-exclusions.md)
- [`opensearch-java` could not parse `_nodes/stats` or the default settings of a vector index](bugs/api/java-client-statistics-and-defaults.md)
- [Whether JSON parsed depended on earlier parses (V101, V108, V110, L18)](bugs/api/json-symbol-table.md)
- [The Kafka guide delivered nothing with Aiven's sink 4.2.0](bugs/api/kafka-sink-on-an-alias.md)
- [A later mapping refused the update of an existing listing](bugs/api/later-mapping-refused-updates.md)
- [One long synonym rule ended the masters in turn](bugs/api/long-synonym-rule.md)
- [An alias filter with `multi_value_mode: median` was stored before the finalization](bugs/api/median-alias-filter-before-finalization.md)
- [The migration and feed guides lost values and events](bugs/api/migration-guide-lost-hidden-values.md)
- [The migration guide lost moved and sold listings, and left no way to a feed](bugs/api/migration-lost-moved-listings.md)
- [The migration's repair reverted newer events of a feed](bugs/api/migration-repair-reverted-newer-events.md)
- [The documented migration rounded large integers](bugs/api/migration-rounding.md)
- [`_msearch?search_pipeline=_none` applied the default pipeline (F12)](bugs/api/msearch-ignored-pipeline.md)
- [An `_mget` waited for each document of an unavailable shard](bugs/api/multi-get-waited-for-each-document-of-a-shard.md)
- [`must_exist` was satisfied by any one index](bugs/api/must-exist-on-several-indices.md)
- [A `_source` pattern that nearly matches took a minute](bugs/api/nearly-matching-source-pattern.md)
- [The state took values that release 0.2.0 cannot use after a rollback](bugs/api/new-values-before-finalization.md)
- [One request deleted every index](bugs/api/one-request-deleted-every-index.md)
- [`OPTIONS /_ready` was 200 on a stopping node](bugs/api/options-probe-was-always-ready.md)
- [An outdated write replaced a document without an external version](bugs/api/outdated-write-over-an-unversioned-document.md)
- [A metadata response over the size limit was a 500](bugs/api/oversized-tree-response.md)
- [A client counted a part of the listings without any sign (R15)](bugs/api/partial-search-by-default.md)
- [The step limit of regular expressions refused ordinary texts, and failed searches of stored ones](bugs/api/pattern-steps-refused-ordinary-texts.md)
- [A probe with a query string got no shutdown grace](bugs/api/probe-with-a-query-got-no-grace.md)
- [Two reads omitted a new field of an acknowledged write (H5)](bugs/api/reads-omitted-a-new-field.md)
- [`_mget?realtime=false` read whole sources](bugs/api/refreshed-get-ignored-the-source-filter.md)
- [A rejected `_mget` waited for each of its documents](bugs/api/rejected-multi-get-waited-for-each-document.md)
- [A starting or paused node parsed requests with default or outdated settings (TC6, TC8, TO12)](bugs/api/request-parsed-without-a-lease.md)
- [A retried update omitted `get`](bugs/api/retried-update-omitted-get.md)
- [A retried update returned another client's document (R19)](bugs/api/retried-update-returned-a-later-document.md)
- [A number that a script copied from `params` lost digits (S6)](bugs/api/script-params-lost-digits.md)
- [A scripted delete returned the source of a later write (H6)](bugs/api/scripted-delete-returned-a-later-document.md)
- [Scripts and reindexes revealed what `_source` excludes](bugs/api/scripts-revealed-excluded-values.md)
- [Small requests exhausted the heap](bugs/api/small-requests-exhausted-the-heap.md)
- [A source filter blocked the HTTP loop, or a pool](bugs/api/source-filter-blocked-a-node.md)
- [Spring Data could not open a point in time](bugs/api/spring-data-point-in-time.md)
- [A reverted mapping change lifted the step limit](bugs/api/step-limit-after-a-reverted-mapping-change.md)
- [The step limit left a text of 0.2.0 unindexed](bugs/api/step-limit-applied-to-earlier-texts.md)
- [A stopping node made clients run a job twice](bugs/api/stopping-node-invited-a-second-job.md)
- [SIGTERM closed the connection of a client that waited for a task](bugs/api/stopping-node-left-reads-unanswered.md)
- [Stored values were compared and printed by the wrong text](bugs/api/stored-values-compared-as-text.md)
- [An unpaired surrogate split the state of a mixed cluster (UJ3)](bugs/api/surrogate-split-the-state-of-a-mixed-cluster.md)
- [Two synonym options were called unsupported before the finalization](bugs/api/synonym-options-before-finalization.md)
- [Term vectors of a long keyword got a 400](bugs/api/term-vectors-of-a-long-keyword.md)
- [Term vectors of a text that cannot be analyzed got a 500](bugs/api/term-vectors-of-an-unanalyzable-text.md)
- [A text that ended in half an emoji was not found](bugs/api/truncated-emoji.md)
- [A regular expression hung every copy of a shard, or left a document unindexed](bugs/api/unbounded-regular-expressions.md)
- [Returned sources and small bodies were outside the memory budget](bugs/api/uncounted-sources-and-small-bodies.md)
- [Dynamic templates had no limit](bugs/api/unlimited-dynamic-templates.md)
- [Half of an emoji became `?` on other nodes (F2)](bugs/api/unpaired-surrogate-became-a-wildcard.md)
- [The high-level client could not parse `_validate/query`](bugs/api/validation-without-shards.md)
- [Week patterns were off by up to 8 days, and aggregations ignored `locale`](bugs/api/week-patterns-and-locales.md)
- [A `wrapper` query passed the check of new alias filter options](bugs/api/wrapped-alias-filter-before-finalization.md)
- [A waiting write followed an alias that had got a filter](bugs/api/write-through-a-newly-filtered-alias.md)

## bugs/control-plane

- [The admission pool's minimum was 0 above 192 nodes](bugs/control-plane/admission-pool-had-no-minimum-on-large-clusters.md)
- [A blocked log stopped all failovers (R74, V102)](bugs/control-plane/blocked-log-stopped-failovers.md)
- [Blocked store reads caused no failover (R103)](bugs/control-plane/blocked-store-reads-caused-no-failover.md)
- [A broken link to the elected master evicted a node (H8, C16)](bugs/control-plane/broken-link-to-the-master-evicted-a-node.md)
- [A clean stop of the data nodes left one witness](bugs/control-plane/clean-stop-leaves-one-witness.md)
- [Accepted requests committed a state that exhausted the heap](bugs/control-plane/cluster-state-exhausts-heap.md)
- [A connection to the wrong node was never closed (C1)](bugs/control-plane/connection-to-the-wrong-node-stayed-open.md)
- [A copied data directory replaced its original](bugs/control-plane/copied-directory-replaced-its-original.md)
- [A master on a copied data directory voted as the original](bugs/control-plane/copied-master-directory-votes.md)
- [A copy of the master's directory took over the cluster](bugs/control-plane/copied-master-took-over.md)
- [A copied data directory let a third node answer stale searches](bugs/control-plane/copied-witness-counted-twice.md)
- [Copied directories were told from moves by heuristics](bugs/control-plane/copies-told-from-moves-by-heuristics.md)
- [A copied directory joined while its original had a state lease](bugs/control-plane/copy-joined-beside-a-leased-original.md)
- [A node in a crash loop was never rebuilt](bugs/control-plane/crash-loop-prevented-a-rebuild.md)
- [After `force-master`, health recommended deleting the only copy of the data](bugs/control-plane/deletion-advice-after-force-master.md)
- [A disk that stalled while a copy opened was never detected (UC5)](bugs/control-plane/disk-stalled-while-copy-opened.md)
- [A DNS outage stopped a healthy cluster (V105)](bugs/control-plane/dns-outage-stopped-a-healthy-cluster.md)
- [A drain outlived its node, and a drained node could not drop its role (C12, C9)](bugs/control-plane/drain-outlived-its-node.md)
- [A drain retired the copy that should stay (C4)](bugs/control-plane/drain-retired-the-copy-that-stays.md)
- [An election ended the warm-up of restarted nodes (M5)](bugs/control-plane/election-ended-the-warm-up.md)
- [No master was elected over slow links, or behind a master that only sent](bugs/control-plane/election-livelock.md)
- [An empty node counted as a lost node's replacement](bugs/control-plane/empty-node-counted-as-a-replacement.md)
- [Rebalancing never ended on unequal machines](bugs/control-plane/endless-rebalancing.md)
- [A witness on a full disk stored no mark after an interrupted exchange of equal files](bugs/control-plane/equal-files-hid-the-reserve.md)
- [Two runs of `force-master` on one backup chose the same term](bugs/control-plane/equal-terms-after-two-rollbacks.md)
- [`auto_expand_replicas` bypassed the shard limit (C7)](bugs/control-plane/expanded-replicas-bypassed-the-shard-limit.md)
- [`auto_expand_replicas` counted a node twice, and grew past the copy limit (C10, C7)](bugs/control-plane/expansion-counted-a-node-twice.md)
- [After one failed fsync, a replica never returned to the node that had its files](bugs/control-plane/failed-replica-never-returned-to-its-files.md)
- [A failed slow node kept its primaries for 6 to 10 s (M3)](bugs/control-plane/failed-slow-node-kept-its-primaries.md)
- [A witness on a full disk stopped the sole master](bugs/control-plane/failing-witness-stopped-the-sole-master.md)
- [A node that returned from a partition failed a transfer](bugs/control-plane/failures-of-isolated-nodes.md)
- [A shard reused its first term after `force-master`](bugs/control-plane/first-term-reused-after-force-master.md)
- [`force-master` accepted a master that had stopped before another (UC3)](bugs/control-plane/force-master-accepted-earlier-stop.md)
- [`force-master` at a new address left the cluster without a master](bugs/control-plane/force-master-at-a-new-address.md)
- [`force-master` with a wrong clock reused terms (R11)](bugs/control-plane/force-master-with-a-wrong-clock.md)
- [`forget` ignored retained files (R10)](bugs/control-plane/forget-ignored-retained-files.md)
- [Former masters made each SIGTERM look like a stop of the cluster (C8)](bugs/control-plane/former-masters-looked-like-a-cluster-stop.md)
- [A fuzzy term passed the check of a filtered alias](bugs/control-plane/fuzzy-term-after-a-quotation-mark.md)
- [The guards of a stop ignored slow marks (M4, C15)](bugs/control-plane/guards-of-a-stop-ignored-slow-marks.md)
- [Healthy nodes were evicted for their unreachable peers](bugs/control-plane/healthy-nodes-evicted-for-unreachable-pairs.md)
- [A replacement under a host name counted as proof of a stop](bugs/control-plane/host-name-counted-as-proof-of-a-stop.md)
- [An index of few shards stayed compact at any size](bugs/control-plane/index-of-few-shards-stayed-compact.md)
- [An isolated node kept its primaries](bugs/control-plane/isolated-node-kept-its-primaries.md)
- [The reduction to one master left its own shards red (UC4)](bugs/control-plane/last-master-had-no-clean-shutdown.md)
- [Late hosts delayed the failover of a zone](bugs/control-plane/late-hosts-delayed-the-failover-of-a-zone.md)
- [A paused coordinator answered 503 although the masters ran](bugs/control-plane/lease-timeout-expired-in-a-pause.md)
- [Cut-off data nodes kept their leases after `force-master`](bugs/control-plane/leases-outlived-a-rollback.md)
- [The check for full disks counted masters that are no voters](bugs/control-plane/log-space-counted-former-masters.md)
- [A lossy link was marked late, or never (R32)](bugs/control-plane/lossy-link-was-marked-late.md)
- [`force-master` of 0.2.0 chooses a lower term after one of this release](bugs/control-plane/lower-term-after-a-release-rollback.md)
- [A mapping change of many indices ended the master](bugs/control-plane/mapping-change-of-many-indices.md)
- [A shard served nothing after `force-master` lost a mapping change](bugs/control-plane/mapping-version-lost-by-force-master.md)
- [A returning master sent its mark to the previous address of a voter](bugs/control-plane/marks-for-a-moved-voter.md)
- [The mastership moved while nodes started](bugs/control-plane/mastership-moved-while-nodes-started.md)
- [A metadata request ran again after its answer](bugs/control-plane/metadata-request-runs-again.md)
- [Metadata requests ended every master on full disks](bugs/control-plane/metadata-requests-ended-masters-on-full-disks.md)
- [Data nodes missed the stop of a follower that ended the quorum](bugs/control-plane/missed-stop-of-a-follower.md)
- [Data nodes missed the stop of their master](bugs/control-plane/missed-stop-of-the-master.md)
- [Writes waited for a second slow node, and for a lossy link](bugs/control-plane/more-slow-nodes.md)
- [The failure of two of three data nodes stalled the third's writes (R22, R66)](bugs/control-plane/most-lease-witnesses-stalled-writes.md)
- [A moved master reported green without a vote](bugs/control-plane/moved-master-green-without-vote.md)
- [The loss of a much larger zone stalled all writes (TC2, UC1)](bugs/control-plane/much-larger-zone-stalled-writes.md)
- [The next master of a copied cluster committed the original's snapshot](bugs/control-plane/next-master-of-a-copied-cluster.md)
- [Existing sole copies got no witnesses at finalization](bugs/control-plane/no-witnesses-after-finalization.md)
- [A cluster's only data node skipped its witnesses (R5, R109)](bugs/control-plane/only-data-node-skipped-its-witnesses.md)
- [The loss of the larger zone stalled writes if another master paused](bugs/control-plane/open-minority-stalled-writes.md)
- [One broken link and a master outage stopped two of three data nodes](bugs/control-plane/open-witness-behind-a-broken-link.md)
- [One open lease witness caused two state versions every 10 s](bugs/control-plane/open-witness-caused-state-versions.md)
- [A partial publication stopped healthy shards (H1, R101)](bugs/control-plane/partial-publication-stopped-healthy-shards.md)
- [A pause of a host evicted its running nodes](bugs/control-plane/pause-of-a-host-evicted-its-nodes.md)
- [A paused witness got a message for each commit](bugs/control-plane/paused-witness-got-every-mark.md)
- [A power loss hid the reserve of the Raft log](bugs/control-plane/power-loss-hid-the-reserve-of-a-file.md)
- [A connection reset logged a stack trace](bugs/control-plane/preamble-reset-logged.md)
- [A master's disk looked old after a failed fsync and a later power loss](bugs/control-plane/raft-record-lost-after-a-failed-fsync.md)
- [Without a master, a recovery target became a required copy (H3)](bugs/control-plane/recovery-target-was-required-without-a-master.md)
- ["Three masters become one" lost acknowledged indices (C2)](bugs/control-plane/reduction-to-one-master-lost-changes.md)
- [A node's reason for refusing the masters vanished between two heartbeats](bugs/control-plane/refusal-of-a-master-vanished.md)
- [A killed node was marked offline only after the timeout](bugs/control-plane/refused-connection-waited-for-the-timeout.md)
- [Refused fields stalled the master](bugs/control-plane/refused-fields-stalled-the-master.md)
- [A master that could not join was elected (C17)](bugs/control-plane/refused-master-was-elected.md)
- [A large relayed response exhausted a master's heap](bugs/control-plane/relay-out-of-heap.md)
- [The master sent a message of version 5 before the finalization](bugs/control-plane/renewal-query-before-finalization.md)
- [The repair of a broken link to the elected master evicted a node](bugs/control-plane/repaired-link-evicted-a-node.md)
- [Replicas took the slots of primaries (C11)](bugs/control-plane/replicas-took-the-slots-of-primaries.md)
- [Replies used a half-open connection](bugs/control-plane/replies-used-a-half-open-connection.md)
- [Requests failed between two state leases](bugs/control-plane/requests-failed-between-two-leases.md)
- [`forget` ignored the retained files of a node that had crashed again](bugs/control-plane/restart-dropped-retained-files.md)
- [Data nodes halted beside restored masters](bugs/control-plane/restored-masters-halt-data-nodes.md)
- [Two crashes with intact disks left files waiting for an operator](bugs/control-plane/retained-files-after-a-term-without-writes.md)
- [A returning master waits for a voter that was replaced (open)](bugs/control-plane/returning-master-waits-for-a-replaced-voter.md)
- [An index that expensive searches saturated was not always split](bugs/control-plane/saturated-index-was-not-split.md)
- [The index analyzer of a `search_as_you_type` field could change (F3, O4)](bugs/control-plane/search-as-you-type-analyzer-change.md)
- [A sole master halted after its second recovery from one backup](bugs/control-plane/second-force-master-halts-sole-master.md)
- [The creation of an index acknowledged its shards, but not the index](bugs/control-plane/shards-of-an-unacknowledged-index.md)
- [A link delay of 2 s marked a host as slow (M1)](bugs/control-plane/short-link-delay-marked-a-host.md)
- [A slow node's copies did not rejoin after one pause (UC2)](bugs/control-plane/slow-copy-did-not-rejoin.md)
- [A crash loop with processes of over 30 s prevented a rebuild](bugs/control-plane/slow-crash-loop-prevented-a-rebuild.md)
- [A large message on a slow link was reported as lost](bugs/control-plane/slow-links.md)
- [A slow mark gave up a healthy copy (R2, R21, R68)](bugs/control-plane/slow-mark-gave-up-a-healthy-copy.md)
- [A slow network multiplied the lease requests](bugs/control-plane/slow-network-multiplied-the-lease-requests.md)
- [A sole master missed that its disk was old](bugs/control-plane/sole-master-on-an-old-disk.md)
- [A sole master waited for a witness whose disk had been replaced](bugs/control-plane/sole-master-waited-for-a-wiped-witness.md)
- [A red index blocked all splits, and an election left one unfinished](bugs/control-plane/splits-waited-or-stayed-unfinished.md)
- [Stale copies stayed on a full node forever (C5)](bugs/control-plane/stale-copies-stayed-on-a-full-node.md)
- [A stalled master disk was invisible (C13)](bugs/control-plane/stalled-master-disk-was-invisible.md)
- [A stalled witness stopped a sole master (C14)](bugs/control-plane/stalled-witness-stopped-a-sole-master.md)
- [A node could not start during a DNS outage](bugs/control-plane/start-during-a-dns-outage.md)
- [One start of a restored master defeated the stamp of `force-master`](bugs/control-plane/start-renewed-the-stamp-of-a-backup.md)
- [`check-stop` ignored the witnesses of the masters (C3)](bugs/control-plane/stop-check-ignored-the-witnesses.md)
- [Suspended lease fallbacks ignored masters that became late](bugs/control-plane/suspended-fallbacks-ignored-late-masters.md)
- [A suspended machine kept its lease (R14)](bugs/control-plane/suspended-machine-kept-its-lease.md)
- [The term caches were outside the memory budget](bugs/control-plane/term-caches-outside-the-budget.md)
- [Restores, swaps and `force-master` raised terms by unrelated rules](bugs/control-plane/terms-jumped-by-unrelated-rules.md)
- [Two unequal zones had only two lease witnesses (UC1)](bugs/control-plane/two-lease-witnesses.md)
- [One request committed an entry that no master could decode](bugs/control-plane/undecodable-raft-entry.md)
- [The loss of the larger of two zones stalled all writes (TC2)](bugs/control-plane/unequal-zones-stalled-writes.md)
- [A data node never found an elected master that its list lacked (TC3)](bugs/control-plane/unlisted-master-was-never-found.md)
- [A replica without a target blocked the rebuilds and drains of its shard](bugs/control-plane/unplaceable-replica-blocks-rebuild.md)
- [An index without replicas prevented the failover of other indices](bugs/control-plane/unreplicated-index-prevented-an-eviction.md)
- [A sole copy acknowledged writes between the finalization and its first witnesses](bugs/control-plane/unwitnessed-write-after-finalization.md)
- [A change of many indices blocked the master's state loop](bugs/control-plane/validation-blocked-the-state-loop.md)
- [The WAL history marked a current disk as old after a rollback](bugs/control-plane/wal-history-after-a-rollback.md)
- [A witness's fence outlived `force-master`](bugs/control-plane/witness-fence-outlived-a-rollback.md)
- [With closed witnesses, the loss of a zone with all masters ended every lease](bugs/control-plane/zone-with-all-masters-ended-searches.md)

## bugs/jobs

- [A swap broke the filter of an alias](bugs/jobs/alias-filter-after-a-swap.md)
- [Other aliases served outdated documents after a swap](bugs/jobs/aliases-after-a-swap.md)
- [A running batch wrote under the former filter of its alias (R18)](bugs/jobs/batch-wrote-after-its-alias-changed.md)
- [Reindexes of large documents ended a node at each start (O11)](bugs/jobs/batches-held-uncounted-documents.md)
- [A bulk item overwrote a later one after the swap of a live reindex](bugs/jobs/bulk-item-overtaken-during-a-swap.md)
- [Client libraries repeated a partly applied job](bugs/jobs/clients-repeated-a-partly-applied-job.md)
- [A computed `requests_per_second` was refused](bugs/jobs/computed-rate-was-refused.md)
- [A copy refused the repetition of its last event](bugs/jobs/copy-refused-a-repeated-event.md)
- [The definitions of a few jobs exhausted the heap (O12)](bugs/jobs/decoded-definitions-exhausted-the-heap.md)
- [A reindex kept a deleted document whose routing had changed before the upgrade](bugs/jobs/delete-after-a-format-3-move.md)
- [A skipped document that was deleted during a reindex was not counted (R55)](bugs/jobs/deleted-skip-was-not-counted.md)
- [`deletes: apply` kept a document that had moved under 0.3.0 (O13)](bugs/jobs/earlier-source-left-an-orphan.md)
- [An edit hid a duplicate ID from a reindex](bugs/jobs/edited-duplicate-id.md)
- [A reindex did not end while clients deleted faster than its throttle](bugs/jobs/endless-second-pass.md)
- [A reindex with external versions overwrote newer edits](bugs/jobs/external-reindex-over-unversioned-edits.md)
- [A failed replacement undid an acknowledged alias change (UJ1)](bugs/jobs/failed-replacement-undid-an-alias-change.md)
- [After a live reindex, `deletes: apply` had a false conflict (R108)](bugs/jobs/false-conflict-after-a-swap.md)
- [A live reindex moved a filter that reads a field which it had dropped](bugs/jobs/filter-added-during-a-live-reindex.md)
- [A filtered reindex let a sold listing return](bugs/jobs/filtered-reindex.md)
- [A reindex loses the version of an ID that is created again](bugs/jobs/id-created-again-during-a-reindex.md)
- [The default reindex of the high-level client brought a sold listing back](bugs/jobs/internal-version-type-overwrote-newer-records.md)
- [A job that moved lost its retries and throttled time](bugs/jobs/job-delays-after-a-move.md)
- [`_delete_by_query` deleted edited documents that a search no longer found](bugs/jobs/job-expansions.md)
- [`_delete_by_query` exceeded `max_docs` after a failover](bugs/jobs/job-limits.md)
- [Jobs exhausted the heap, and stalled their owner](bugs/jobs/job-memory.md)
- [A job continued after its credential was deleted](bugs/jobs/job-outlived-its-credential.md)
- [Jobs reported wrong counts, answered late, or lost their outcome](bugs/jobs/job-reports.md)
- [A write by query restored an old routing](bugs/jobs/job-routing.md)
- [A delete by query with `knn` deleted more than its matches (F1, O2)](bugs/jobs/job-selected-its-matches-again.md)
- [A job evaluated edited documents with the time of its start](bugs/jobs/job-time.md)
- [A clock jump on one data node made a delete by query delete unexpired listings (TC9)](bugs/jobs/job-trusted-every-clock.md)
- [A live reindex swapped in outdated documents after a stale copy was promoted](bugs/jobs/jobs-after-data-loss.md)
- [A `knn` job through a filtered alias skipped most matches (O1)](bugs/jobs/knn-job-filtered-after-k.md)
- [A live reindex failed on routed edits, and misled other jobs](bugs/jobs/live-reindex-edits.md)
- [A live reindex inferred another type for a dynamic field](bugs/jobs/live-reindex-inferred-another-type.md)
- [A live reindex inherited too little or too much of a dynamic field](bugs/jobs/live-reindex-inherited-half-a-definition.md)
- [A version marker ignored edits, and replaced a delete's version](bugs/jobs/markers-of-edited-documents.md)
- [Parallel slices with `version_type` omitted edited documents](bugs/jobs/markers-of-parallel-slices.md)
- [A job's matches had the limit of coordinated writes (UJ5)](bugs/jobs/matches-had-the-limit-of-writes.md)
- [A filtered reindex with `max_docs` left an outdated copy with a 200](bugs/jobs/max-docs-hid-an-outdated-copy.md)
- [A fuzzy reindex omitted a document that moved within its shard (O5)](bugs/jobs/move-within-a-shard-was-not-reported.md)
- [A reindex kept two copies of a document that was moved and then deleted](bugs/jobs/moved-and-deleted-document.md)
- [A job followed the wall clock of its new owner](bugs/jobs/new-owner-followed-its-wall-clock.md)
- [The result of filtered reindexes silently depended on their order (UJ4)](bugs/jobs/order-of-filtered-reindexes.md)
- [A reindex from an outdated index restored an excluded document (R18)](bugs/jobs/outdated-copy-replaced-a-marker.md)
- [A job got a 404 if its index was replaced during its plan](bugs/jobs/plan-across-a-deleted-index.md)
- [A job ran with a plan for an alias that had moved (TO5, TO7)](bugs/jobs/plan-outlived-its-alias.md)
- [The cursors of a reindex were quadratic in the shard count](bugs/jobs/quadratic-job-cursors.md)
- [A default reindex deleted half of an archive](bugs/jobs/reindex-deleted-an-archive.md)
- [A reindex ignored a new routing of its destination alias (TO10)](bugs/jobs/reindex-ignored-a-new-routing.md)
- [A reindex kept writing to a former write index](bugs/jobs/reindex-into-a-rolled-alias.md)
- [A reindex missed the documents that changed between its passes](bugs/jobs/reindex-missed-moved-documents.md)
- [A reindex depended on the order of a rerouted document's records](bugs/jobs/reindex-of-a-rerouted-document.md)
- [A reindex kept reading through an alias that had been filtered or removed](bugs/jobs/reindex-outlived-its-read-access.md)
- [A replaced owner made a job exceed `max_docs`](bugs/jobs/replaced-owner-exceeded-max-docs.md)
- [`force-master` ran an ended job again (TO13)](bugs/jobs/rollback-ran-an-ended-job-again.md)
- [A reindex did not count its script's deletes (S12)](bugs/jobs/script-delete-was-not-counted.md)
- [A script that wrote no document dropped the external version](bugs/jobs/script-drops-the-external-version.md)
- [A reindex counts a skipped document twice if it is created again](bugs/jobs/skipped-document-counted-twice.md)
- [A slice with `dest.deletes: apply` removed the moved documents of other slices](bugs/jobs/slice-deletes-other-slices.md)
- [A reindex omits rerouted documents if its source is replaced between two slices](bugs/jobs/source-replaced-between-slices.md)
- [A live reindex accepted differences that it did not know (UJ2)](bugs/jobs/swap-accepted-unknown-differences.md)
- [A live reindex changed what a filtered alias selects (TO2)](bugs/jobs/swap-changed-what-a-filter-selects.md)
- [A swap dropped `index.write.wait_for_active_shards`](bugs/jobs/swap-dropped-the-required-copies.md)
- [A swap lifted a block, and a late cancellation reported success](bugs/jobs/swap-guards.md)
- [The swap of a live reindex lost an acknowledged write block (O3)](bugs/jobs/swap-lost-a-write-block.md)
- [A swap to a yellow destination made every write of the alias a 503](bugs/jobs/swap-to-a-yellow-destination-refused-writes.md)
- [A swap undid an acknowledged mapping change](bugs/jobs/swap-undid-a-mapping-change.md)
- [Writes wait if all masters fail during a swap (open)](bugs/jobs/swap-without-a-master.md)
- [Unrelated synonyms refused a live reindex after the upgrade](bugs/jobs/unrelated-synonyms-refused-a-swap.md)
- [A repeated reindex missed a delete or an edit without a version](bugs/jobs/unversioned-write-after-a-copied-event.md)
- [A write by query kept the former filter of its alias](bugs/jobs/write-by-query-after-a-filter-change.md)
- [A write by query continued after its alias had moved](bugs/jobs/write-by-query-after-an-alias-move.md)

## bugs/operations

- [A certificate whose lines end with spaces was refused](bugs/operations/certificate-with-trailing-spaces.md)
- [Coalesced polling delayed timers and tasks](bugs/operations/coalesced-polling-delayed-tasks.md)
- [A cold node ran out of heap](bugs/operations/cold-node-out-of-heap.md)
- [A connection without a socket was closed off its event loop](bugs/operations/connection-closed-off-its-loop.md)
- [Before finalization, a delayed request of a deleted credential took effect](bugs/operations/delayed-request-of-a-deleted-credential.md)
- [A deleted credential still changed the cluster state (TO1)](bugs/operations/deleted-credential-changed-the-state.md)
- [Waiting steps of a deleted credential still took effect](bugs/operations/deleted-credential-created-an-index.md)
- [A waiting write of a deleted credential got a 503 instead of a 401](bugs/operations/deleted-credential-during-a-lease-gap.md)
- [Requests that passed their guards](bugs/operations/destructive-request-guards.md)
- [The documented launcher command never joined the documented masters](bugs/operations/documented-launcher-command.md)
- [`drain` returned before the files were deleted](bugs/operations/drain-returns-before-files-are-deleted.md)
- [An empty variable discarded the zone of the file](bugs/operations/empty-zone-variable.md)
- [A malformed duration or size had the exit status of a crash](bugs/operations/exit-status-of-a-malformed-unit.md)
- [A failed reload of the certificates was never retried](bugs/operations/failed-certificate-reload-was-not-retried.md)
- [Three files in ordinary forms were misread (B111 to B113)](bugs/operations/files-in-ordinary-forms.md)
- [`force-master` as root stopped the master from starting](bugs/operations/force-master-as-root.md)
- [A stop of the whole cluster recorded no clean shutdown behind a load balancer](bugs/operations/full-stop-behind-a-load-balancer.md)
- [An exclusion in a grant was ignored](bugs/operations/grant-exclusions.md)
- [Commands of the guides failed as they were written](bugs/operations/guides-failed-with-their-certificate.md)
- [Health did not name stalled writes](bugs/operations/health-did-not-name-stalled-writes.md)
- [Health and the status page were green during outages](bugs/operations/health-was-green-during-outages.md)
- [`_cat/indices` listed hidden indices](bugs/operations/hidden-indices-in-cat.md)
- [The documented installation and renewal did not work](bugs/operations/installation-commands.md)
- [An upgrade in place mixed the jars of two releases](bugs/operations/jars-of-two-releases.md)
- [Only the first line of the JVM options took effect](bugs/operations/java-options-on-several-lines.md)
- [`timeout` ended a job on a healthy shard](bugs/operations/job-timeout-on-a-healthy-shard.md)
- [`cluster start` waited 10 minutes without naming the cause](bugs/operations/launcher-hid-the-cause-of-its-wait.md)
- [`cluster start` refused the real address after an abandoned start](bugs/operations/launcher-refuses-the-real-address.md)
- [Served requests wait for many seconds under a lasting shortage of CPU time](bugs/operations/long-waits-under-lasting-starvation.md)
- [No alert reported a copy that stayed initializing](bugs/operations/no-alert-for-an-unfinished-recovery.md)
- [A deleted credential still acted](bugs/operations/outdated-authorization.md)
- [Pooled clients stayed on a node that was cut off](bugs/operations/pooled-clients-stayed-on-a-cut-off-node.md)
- [Creating a credential revoked another](bugs/operations/replaced-credentials.md)
- [Small gaps in roles and in escaping](bugs/operations/role-and-escaping-gaps.md)
- [A script's `randomScore` revealed sequence numbers to a confined credential](bugs/operations/script-hashed-the-sequence-number.md)
- [Sequence numbers counted the documents that a filtered alias excludes (S15)](bugs/operations/sequence-numbers-counted-excluded-documents.md)
- [Small nodes ran the serial collector](bugs/operations/serial-collector.md)
- [SIGTERM ignored the witnesses of the masters (C3)](bugs/operations/sigterm-ignored-the-witnesses-of-the-masters.md)
- [The slow-query log printed values](bugs/operations/slow-log-masking.md)
- [A slow request outlived the admin secret](bugs/operations/slow-request-outlived-the-admin-secret.md)
- [The status page stayed green for 10 s if its node froze between two requests](bugs/operations/status-page-frozen-between-requests.md)
- [The status page was green too early, and hid or mislabelled conditions](bugs/operations/status-page-omissions.md)
- [The status page showed false information](bugs/operations/status-page-truth.md)
- [SIGTERM under overload closed accepted bulk requests without a response](bugs/operations/stop-dropped-accepted-writes.md)
- [The systemd unit allowed less time than a master's stop](bugs/operations/stop-timeout-of-the-systemd-unit.md)
- [Each foreign connection to the transport port logged a warning](bugs/operations/transport-warnings-without-a-limit.md)
- [The documented upgrade from 0.1.0 was never finalized](bugs/operations/unfinalized-first-upgrade.md)
- [A directory of 0.1.0 was converted while that release still ran](bugs/operations/upgrade-beside-running-first-release.md)
- [SIGTERM closed the connection of a waiting client](bugs/operations/waiting-clients-at-stop.md)
- [A waiting write executed after its credential was deleted](bugs/operations/waiting-write-of-a-deleted-credential.md)
- [A warm-up lost its ports](bugs/operations/warm-up-ports.md)

## bugs/replication

- [A sole master acknowledged a change that no witness had a mark of](bugs/replication/acknowledged-without-a-mark.md)
- [A write by query stopped after its first batch](bugs/replication/batch-size-as-limit.md)
- [A catch-up that did not fit on the disk was repeated without end](bugs/replication/catch-up-filled-the-disk-repeatedly.md)
- [A catch-up was refused for a corrupt record that it did not need](bugs/replication/catch-up-refused-for-an-older-record.md)
- [Concurrent catch-ups exhausted the heap at every start](bugs/replication/concurrent-catch-ups-exhausted-the-heap.md)
- [A corrupt deleted record blocked every catch-up](bugs/replication/corrupt-deleted-record-blocked-catch-ups.md)
- [One corrupt document prevented every file copy](bugs/replication/corrupt-document-prevented-file-copies.md)
- [A corrupt WAL group without records makes sole copies red](bugs/replication/corrupt-empty-wal-group.md)
- [A cut-off primary executed a write through a moved alias (R4)](bugs/replication/cut-off-primary-wrote-through-a-moved-alias.md)
- [A damaged log made the WAL grow without a bound](bugs/replication/damaged-log-pinned-the-wal.md)
- [One start with a damaged WAL discarded intact operations for good](bugs/replication/damaged-log-was-repaired-without-evidence.md)
- [Dependent items of a bulk request ran concurrently](bugs/replication/dependent-bulk-items-ran-concurrently.md)
- [An acknowledged WAL group was unrecoverable after one checksum error](bugs/replication/discarded-wal-group-was-unrecoverable.md)
- [After 8 promotions without proof, an unacknowledged tail needed an operator (R76)](bugs/replication/eight-histories-retained-files.md)
- [An empty shard of a restore replaced the intact closed index](bugs/replication/empty-shard-replaced-a-closed-index.md)
- [A second live reindex failed after routed edits](bugs/replication/eviction-tombstones.md)
- [File copies never finished under a low throttle](bugs/replication/file-copies-under-a-low-throttle.md)
- [A file copy deleted the last intact version of a lost document](bugs/replication/file-copy-deleted-an-intact-document.md)
- [A replica deleted the last intact version of a document to make room](bugs/replication/file-copy-deleted-the-last-intact-version.md)
- [With one bad disk, the first of two intact copies was promoted without proof](bugs/replication/first-report-was-promoted-without-proof.md)
- [A full WAL mount stalled reads after a restart](bugs/replication/full-wal-mount-stalled-reads.md)
- [An idle term blocked the replacement of corrupt files](bugs/replication/idle-term-blocked-a-corrupt-copy.md)
- [The last replica was dropped without evidence of the primary's log](bugs/replication/last-replica-dropped-without-evidence.md)
- [A late replica was removed as if its disk had stalled](bugs/replication/late-replica-removed-as-stalled.md)
- [An earlier attempt of a write ran after the write was answered](bugs/replication/late-write-attempts.md)
- [Where availability and the detection of old disks conflict](bugs/replication/limits-of-old-disk-detection.md)
- [`_flush` and `_forcemerge` failed when a replica moved](bugs/replication/maintenance-during-moves.md)
- [A missing oldest WAL segment looked released](bugs/replication/missing-oldest-wal-segment.md)
- [A moved copy could not be deleted on a full disk](bugs/replication/moved-copy-stayed-on-a-full-disk.md)
- [Without a master, a new field blocked other writes (H4, H9)](bugs/replication/new-field-without-a-master-blocked-other-writes.md)
- [The promotion of retained files without their store emptied the shard](bugs/replication/promotion-of-a-missing-retained-store.md)
- [The JavaScript client's bulk helper aborted on an idle node](bugs/replication/queued-imports.md)
- [A rebuild over a broken link never ended (C6, H11)](bugs/replication/rebuild-over-a-broken-link-never-ended.md)
- [Rebuilt copies were searched before their import (R51)](bugs/replication/rebuilt-copies-were-searched-before-their-import.md)
- [A recovery left no record in the WAL](bugs/replication/recovery-left-no-wal-record.md)
- [The recovery throttle yielded too late](bugs/replication/recovery-slow-start.md)
- [The recovery throttle did not yield below 48 MiB/s](bugs/replication/recovery-throttle-floor.md)
- [Relayed responses exhausted their sender's heap (H10)](bugs/replication/relayed-responses-exhausted-the-heap.md)
- [Large messages through a relay delayed small writes (H7)](bugs/replication/relayed-transfers-delayed-small-writes.md)
- [A repeated event undid a later write](bugs/replication/repeated-events.md)
- [A slow replica accumulated costly documents](bugs/replication/replica-backlog-of-costly-documents.md)
- [A request through an alias got a 404 when its former index was deleted](bugs/replication/request-outlived-its-index.md)
- [A new copy discarded the retained log of a missing store](bugs/replication/retained-log-of-an-assigned-copy.md)
- [One start without a retained store discarded its WAL entries](bugs/replication/retained-log-without-its-store.md)
- [A retried update returned no source](bugs/replication/retried-update-source.md)
- [A lost write had an unknown outcome after an import](bugs/replication/retry-after-an-import.md)
- [A discarded WAL group was replayed once it could be read again](bugs/replication/revived-wal-group.md)
- [A script with a field name from `ctx._now` exhausted the mapping (H2)](bugs/replication/script-exhausted-the-mapping.md)
- [A search that waited while its index lost the refresh interval missed writes](bugs/replication/search-waited-across-the-end-of-a-refresh-interval.md)
- [A repair hid a later corruption of the WAL](bugs/replication/second-wal-corruption.md)
- [Slow scripts of one index delayed the updates of another (S14)](bugs/replication/slow-scripts-delayed-other-indices.md)
- [A sole copy served from a disk that was rolled back](bugs/replication/sole-copy-on-a-rolled-back-disk.md)
- [Stale copies on a full node stayed forever](bugs/replication/stale-copy-stayed-on-a-full-node.md)
- [A read through an alias missed a write during an alias change](bugs/replication/stale-read-during-an-alias-change.md)
- [Searches of a removed copy missed acknowledged writes](bugs/replication/stale-searches-of-removed-copies.md)
- [One start without the current store discarded intact WAL entries](bugs/replication/start-without-the-store.md)
- [One start without the WAL marked a disk as old for good](bugs/replication/start-without-the-wal.md)
- [A store of a discarded history was joined to the current WAL](bugs/replication/store-of-another-history.md)
- [A corrupt copy was deleted before the other one was verified](bugs/replication/two-corrupt-copies.md)
- [Unassigned files were deleted with the last intact version of a document](bugs/replication/unassigned-files-had-an-intact-document.md)
- [The WAL rewrite of a failed store was unbounded](bugs/replication/unbounded-wal-rewrite.md)
- [The relocation of a primary gave writes an unknown outcome](bugs/replication/unknown-outcomes-during-a-relocation.md)
- [An unreadable WAL segment that no copy needed stopped every start](bugs/replication/unreadable-wal-segment-stopped-a-start.md)
- [One start with an unwritable empty WAL marks a disk as old](bugs/replication/unwritable-empty-wal.md)
- [A shard that was never written stayed red](bugs/replication/unwritten-shard-stayed-red.md)
- [Deleting the old index right after a swap failed edits (TO9)](bugs/replication/waiting-script-outlived-its-index.md)
- [A delayed write executed in its alias's former index](bugs/replication/write-executed-in-a-former-index.md)
- [A restarted node refused all writes while one new index was unacknowledged](bugs/replication/writes-after-restart.md)

## bugs/search

- [A saved search or alias filter of release 0.4.0 failed after the upgrade](bugs/search/accepted-query-string-was-too-deep.md)
- [Empty buckets and sums depended on the layout of segments](bugs/search/aggregations-depended-on-segments.md)
- [`_analyze` and `_mget` requests blocked a thread pool for minutes](bugs/search/analyze-and-mget-blocked-a-pool.md)
- [Analyzers kept the buffers of their longest text (L14)](bugs/search/analyzers-retained-buffers.md)
- [A fuzzy clause lowered the score of an exact one under `dfs_query_then_fetch`](bugs/search/blended-global-statistics.md)
- [Fuzzy scores under `dfs_query_then_fetch` changed during a rolling upgrade](bugs/search/blended-statistics-in-a-mixed-cluster.md)
- [A fetch beyond the block cache got a 429 on every attempt](bugs/search/block-cache-refused-fetches.md)
- [The boost of a `boosting` query changed its matches](bugs/search/boost-of-a-boosting-query.md)
- [Bucket scripts ignored the search's timeout](bugs/search/bucket-scripts-ignored-the-timeout.md)
- [`bucket_sort` dropped a bucket without a value for its first key](bugs/search/bucket-sort-gaps.md)
- [A function or script failed on a document that another clause excludes (B107, B108)](bugs/search/clause-failed-on-an-excluded-document.md)
- [`date_histogram` put a document in the wrong day where clocks went back across midnight (X7)](bugs/search/clocks-set-back-across-midnight.md)
- [A collapsed search refused the sort that the manual advises (TA11)](bugs/search/collapse-paging-with-a-unique-key.md)
- [`>b` was text on the default field](bugs/search/comparison-on-the-default-field.md)
- [The JIT compiler crashed on `SearchFailures.checkFailures`](bugs/search/compiler-crash-in-check-failures.md)
- [A `composite` aggregation exhausted the heap](bugs/search/composite-keys-not-counted.md)
- [Concurrent highlights of a large value ended a node](bugs/search/concurrent-highlights-ended-a-node.md)
- [Scores through a filtered alias disclosed the excluded documents](bugs/search/confined-scores.md)
- [A `constant_keyword` matched nothing inside `nested` (B105)](bugs/search/constant-keyword-inside-nested.md)
- [A scroll returned hits after a read block was acknowledged (TC4)](bugs/search/context-ignored-an-acknowledged-block.md)
- [A scroll had documents whose fields its mapping lacked](bugs/search/context-kept-an-outdated-mapping.md)
- [A point in time returned hits of a closed index](bugs/search/contexts-of-a-closed-index.md)
- [A `copy_to` into a key of a `flat_object` was accepted, and indexed nothing (B106)](bugs/search/copy-into-flat-object.md)
- [`cross_fields` scored too low](bugs/search/cross-fields-with-a-sparse-field.md)
- [A cursor skipped and repeated hits across a swap (K103)](bugs/search/cursor-across-a-swap.md)
- [A cursor repeated a page after an index was created (F11)](bugs/search/cursor-after-a-new-index.md)
- [An edit of an unrelated field made a cursor repeat the listing (TA3)](bugs/search/cursor-after-an-edit.md)
- [A cursor with a recency score never advanced (TA2)](bugs/search/cursor-with-a-recency-score.md)
- [The explanation of a deeply nested query was a 500](bugs/search/deep-explanation-was-a-500.md)
- [`default_search` was ignored for a field with an `analyzer`](bugs/search/default-search-analyzer.md)
- [Synonyms and the filter of `knn` ignored the similarity of their field (X4, X8)](bugs/search/default-similarity-in-synonyms-and-filters.md)
- [A delayed request opened a scroll's context in a restarted node (R107)](bugs/search/delayed-request-reopened-a-context.md)
- [A response had a duplicate JSON key (TA10)](bugs/search/duplicate-name-of-inner-hits.md)
- [A listing's dynamic field failed the whole percolation (VA1)](bugs/search/dynamic-field-failed-percolation.md)
- [A dynamic field undid an explicit mapping](bugs/search/dynamic-field-undoes-mapping.md)
- [Nested facets with empty buckets always got a 429](bugs/search/empty-buckets-exhausted-memory.md)
- [Searches waited a minute for a frozen node while the masters were down](bugs/search/exhausted-hedge-budget.md)
- [One phrase with ten synonyms ended every node that had a copy](bugs/search/expanded-phrases-exhausted-the-heap.md)
- [An explanation ran a script on an excluded document (US5)](bugs/search/explanation-ran-a-guarded-script.md)
- [An ordinary failover failed harmless searches with a 500](bugs/search/failover-blamed-a-search.md)
- [`fields` omitted an indexed value, and highlighting it failed the search](bugs/search/fetch-charged-stored-texts-as-requests.md)
- [A field listed with its alias scored once](bugs/search/field-listed-with-its-alias.md)
- [A field named `wrapper` was decoded as a query](bugs/search/field-named-wrapper.md)
- [A credential on a filtered alias learned excluded values](bugs/search/filtered-alias-disclosure.md)
- [A `terms` query on a long `flat_object` path exhausted the heap (L2, L9, L17)](bugs/search/flat-object-terms-exhausted-the-heap.md)
- [With the filter type `synonym`, a plain `match` missed some synonyms](bugs/search/flat-synonym-continued-another.md)
- [With the filter type `synonym`, a phrase matched words that were not adjacent](bugs/search/flat-synonym-matched-distant-words.md)
- [One word of a synonym satisfied `operator: and`](bugs/search/flat-synonym-shared-positions-with-the-text.md)
- [`format` was ignored on an unmapped field](bugs/search/format-of-an-unmapped-field.md)
- [A hedge discarded a timely answer](bugs/search/hedge-discarded-a-timely-answer.md)
- [A hedged opening leaked reader contexts (US1)](bugs/search/hedged-opening-leaked-reader-contexts.md)
- [The highlight of several values was a 500 after a long one](bugs/search/highlight-after-a-long-value.md)
- [Two valid searches with highlighting were a 400 (V111)](bugs/search/highlighter-preconditions.md)
- [Highlighting ignored the timeout and ended nodes](bugs/search/highlighting-escaped-the-heap-guard.md)
- [Highlights failed on an empty prefix or an empty value](bugs/search/highlights-of-empty-texts.md)
- [ICU components exhausted the heap, or blocked a shard (F8, F10, L10)](bugs/search/icu-filters-without-a-bound.md)
- [An `ids` query inside `nested` matched nothing](bugs/search/ids-inside-nested.md)
- [Searches silently missed a document that was not fully indexed](bugs/search/incomplete-documents-fail-searches.md)
- [A geo grid returned wrong top cells without an error bound (B109, R16)](bugs/search/inexact-grid-without-a-bound.md)
- [The sort value of a missing date was refused in `search_after` (TA5)](bugs/search/infinite-sort-value-of-a-date.md)
- [The `inner_hits` of a collapse failed on a key beyond another index's range](bugs/search/inner-hits-failed-on-a-key-beyond-an-integer.md)
- [The inner hits of a collapse came from a later reader than their hits (TA1)](bugs/search/inner-hits-from-a-later-reader.md)
- [One invalid value failed every search of an `_msearch`](bugs/search/invalid-value-failed-a-multi-search.md)
- [An isolated node answered 400 to a sort on a new field](bugs/search/isolated-node-refused-a-new-sort-field.md)
- [A `knn` search applied an alias filter at the time of its cursor (US4)](bugs/search/knn-applied-an-alias-filter-at-the-time-of-a-cursor.md)
- [A phrase with many synonyms in a `knn` filter dropped the search's inner hits](bugs/search/knn-filter-dropped-inner-hits.md)
- [Large searches rejected each other](bugs/search/large-searches-rejected-each-other.md)
- [The largest accepted requests ended or blocked a node of 256 MB](bugs/search/largest-requests-ended-a-small-node.md)
- [The wait for the state lease extended a write's timeout](bugs/search/lease-wait-extended-a-write-timeout.md)
- [`lenient` turned a refusal into no hits (F13)](bugs/search/lenient-hid-refusals.md)
- [`more_like_this` by ID failed on several indices](bugs/search/liked-document-in-several-indices.md)
- [The listings of one percolation shared their dynamic types](bugs/search/listings-shared-their-dynamic-types.md)
- [Lists of wildcard patterns blocked the HTTP loop, the master or a pool](bugs/search/lists-of-patterns-blocked-a-node.md)
- [Scores changed without a write](bugs/search/live-statistics.md)
- [A long locale tag or date format ended nodes (V103, V104)](bugs/search/long-locale-and-date-format.md)
- [One failed lookup failed a whole multi-search](bugs/search/lookup-failed-a-whole-multi-search.md)
- [A lookup inside `wrapper` was not read](bugs/search/lookup-inside-a-wrapper.md)
- [A synonym made `minimum_should_match` exclude the query's own text](bugs/search/minimum-should-match-with-synonyms.md)
- [A missing long sorted before doubles above 2^63 (the rest of TA8)](bugs/search/missing-long-before-large-doubles.md)
- [Paging lost hits whose sort value is -0.0](bugs/search/negative-zero-sort-value.md)
- [`nested` inside `nested` of the same path was empty](bugs/search/nested-aggregation-of-the-same-path.md)
- [A number as the text of a query matched nothing](bugs/search/number-as-query-text.md)
- [Numbers of different types were collapsed, counted and sorted wrongly (TA6 to TA8)](bugs/search/numbers-of-different-types.md)
- [One hit exhausted the heap](bugs/search/one-hit-exhausted-the-heap.md)
- [`terms` returned the wrong empty buckets if an order followed `_key` (X6)](bugs/search/order-after-the-key.md)
- [One outdated cursor failed every search of an `_msearch`](bugs/search/outdated-cursor-failed-a-multi-search.md)
- [Late and repeated scroll requests skipped pages or failed](bugs/search/outdated-scroll-ids.md)
- [Pages by score came from different copies](bugs/search/pages-by-score-switched-copies.md)
- [Searches were partial although no node had failed](bugs/search/partial-search-without-a-fault.md)
- [Searches were partial although an in-sync copy ran](bugs/search/partial-searches-beside-running-copies.md)
- [A partial update merged two saved searches](bugs/search/partial-update-merged-saved-searches.md)
- [`terms` in several passes gave too low counts to a nested `filter` (X5)](bugs/search/partitioned-terms-split-a-document.md)
- [A percolation built a schema for each set of unmapped fields](bugs/search/percolation-built-a-schema-for-each-set-of-fields.md)
- [A percolation ignored the `copy_to` of a dynamic template (B104)](bugs/search/percolation-ignored-dynamic-copy.md)
- [A percolation ignored the unmapped fields of a listing (UA3)](bugs/search/percolation-ignored-unmapped-fields.md)
- [A percolation rewrote the numbers of its listing (F6)](bugs/search/percolation-rewrote-numbers.md)
- [A phrase lost hits beside a clause that Lucene evaluates](bugs/search/phrase-beside-a-lucene-clause.md)
- [A phrase that started inside an indexed synonym missed its document (the rest of B103)](bugs/search/phrase-inside-indexed-synonym.md)
- [A phrase was a 400 if many indexed synonyms had its first word](bugs/search/phrase-inside-many-indexed-synonyms.md)
- [With `synonym` in the index analyzer, a phrase matched documents that lack one of its words](bugs/search/phrase-with-a-flat-index-synonym-lacked-a-word.md)
- [A phrase lost its best hits if a term was indexed twice at one position (X2)](bugs/search/phrase-with-a-repeated-term.md)
- [A phrase with many synonyms missed its own text](bugs/search/phrase-with-many-synonyms.md)
- [A phrase of five words with synonyms exceeded the clause limit](bugs/search/phrase-with-synonyms-exceeded-the-clause-limit.md)
- [Phrases missed texts whose indexed synonyms share positions](bugs/search/phrases-at-shared-positions.md)
- [A `prefix` of several words missed in a `search_as_you_type` field (F14)](bugs/search/prefix-of-several-words.md)
- [A promoted hit returned after its promotion had ended (US7)](bugs/search/promoted-hit-returned-after-its-promotion.md)
- [A promoted hit was missing from its own group (TA9)](bugs/search/promoted-hit-with-an-empty-group.md)
- [A queued commit delayed the writes of a new term](bugs/search/queued-commit-delayed-a-new-term.md)
- [A radius search missed vectors (F5)](bugs/search/radius-search-missed-vectors.md)
- [The plain highlighter failed beside a `rank_feature` query](bugs/search/rank-feature-and-plain-highlighter.md)
- [The readers of one search counted as a point in time](bugs/search/readers-of-a-search-counted-as-contexts.md)
- [A refined facet counted other documents than the hits](bugs/search/refinement-counted-other-documents.md)
- [Some bucket paths and options were a 400, and a rescored top hit had the wrong explanation](bugs/search/refused-bucket-paths-and-options.md)
- [A repeated first scroll ID can skip a page](bugs/search/repeated-first-scroll-id.md)
- [A required word became optional if one of its synonyms was a stop word (B101)](bugs/search/required-word-became-optional.md)
- [An ordinary facet passed the response limit and lost shards](bugs/search/response-limit-dropped-shards.md)
- [A bound was not converted as the stored value is](bugs/search/rounded-and-infinite-bounds.md)
- [A saved `simple_query_string` on no mapped field filled the heap](bugs/search/saved-query-string-on-no-field-filled-the-heap.md)
- [A saved search on an unmapped or a metadata field was accepted (F7)](bugs/search/saved-search-named-unmapped-field.md)
- [New refusals failed a reindex of saved searches, and a percolation of many listings (UA4)](bugs/search/saved-searches-blocked-a-reindex.md)
- [A nested query lost its matches after a failed script](bugs/search/scorer-after-a-failed-script.md)
- [Colliding hash lookups ran for minutes between two checks (S4)](bugs/search/script-lookups-ran-between-checks.md)
- [Memory of scripts outlived its reservation (S1, S2, S3)](bugs/search/script-memory-outlived-its-run.md)
- [A script ran on documents that its credential cannot read (S5)](bugs/search/script-ran-on-excluded-documents.md)
- [A regex match ignored the script's limits and the timeout (S13, S16)](bugs/search/script-regex-ignored-limits.md)
- [A script got the score of only some query terms (X1)](bugs/search/script-scored-with-some-terms.md)
- [The values of an aggregation script were converted without a limit (L19)](bugs/search/script-values-were-converted-without-a-limit.md)
- [Scripts differed from Painless without an error (S8 to S11)](bugs/search/scripts-differed-from-painless.md)
- [A scroll looked expired while its node was paused](bugs/search/scroll-of-a-paused-node.md)
- [A scroll over two numeric types skipped hits or never ended](bugs/search/scroll-over-mixed-numeric-types.md)
- [A search waited for a frozen copy although the other could answer (M2)](bugs/search/search-waited-for-a-frozen-copy.md)
- [A search missed an acknowledged write that added a field](bugs/search/search-with-outdated-mapping.md)
- [Searches outlasted their timeout](bugs/search/searches-outlasted-their-timeout.md)
- [A search of a shard beyond the block cache was a 400, and a merge kept all its blocks](bugs/search/shard-beyond-the-block-cache-was-refused.md)
- [`_shard_doc` exceeded the precision of JavaScript](bugs/search/shard-doc-above-double-precision.md)
- [With `shingle` or `unique` after indexed synonyms, a phrase missed a text that contains it](bugs/search/shingle-or-unique-after-synonyms.md)
- [A short `simple_pattern` ended nodes (F9)](bugs/search/simple-pattern-without-a-bound.md)
- [The hits of a sloppy phrase depended on another document of the segment](bugs/search/sloppy-phrase-depended-on-another-document.md)
- [The slow-query log blocked the HTTP loop](bugs/search/slow-query-log-blocked-the-http-loop.md)
- [The slow-query log printed the client's names (S17)](bugs/search/slow-query-log-printed-client-names.md)
- [Small shards were not searched exactly by `knn` (F4)](bugs/search/small-shards-were-not-exact.md)
- [Small wrong answers of queries, aggregations, mappings and templates](bugs/search/small-wrong-answers.md)
- [A sort on a new field lost shards (TC5)](bugs/search/sort-on-a-new-field-lost-shards.md)
- [A source filter dropped the empty elements of an unrelated array (TA4)](bugs/search/source-filter-dropped-empty-elements.md)
- [A search that overflowed the stack broke the tail of a shard](bugs/search/stack-overflow-broke-a-tail.md)
- [A stack overflow ended a node, or kept a shard from opening](bugs/search/stack-overflow-ended-a-node.md)
- [A get omitted a stored field that its document had added](bugs/search/stored-field-of-a-new-mapping.md)
- [`stored_fields` returned other values than the mapping indexes](bugs/search/stored-fields-differed-from-the-index.md)
- [New limits applied to the templates of 0.4.0, and failed ordinary writes (UA5)](bugs/search/stored-templates-failed-writes.md)
- [A phrase with a `synonym` filter was a `too_many_clauses`](bugs/search/synonym-graph-of-a-phrase-exceeded-the-clause-limit.md)
- [Each word of a synonym became optional by itself (UA1, UA2)](bugs/search/synonym-words-became-optional.md)
- [`sum_doc_freq` and `ttf` counted deleted documents (B110)](bugs/search/term-vectors-counted-deleted-postings.md)
- [A `terms` aggregation over millions of distinct terms was a 429](bugs/search/terms-beyond-memory.md)
- [`min_doc_count` gave results that depended on the placement of shards](bugs/search/terms-depended-on-placement.md)
- [`terms` on more than 1,024 addresses or dates was a 400](bugs/search/terms-of-many-addresses.md)
- [`terms` ordered by a metric of `_score` used 0 (X3)](bugs/search/terms-ordered-by-a-score-of-zero.md)
- [A text missed itself in chains with synonyms (B102, B103)](bugs/search/text-missed-itself.md)
- [Token filters expanded one token, or ran, without a limit (L15, R41)](bugs/search/token-filters-without-a-bound.md)
- [After one search with a stop word, later searches of the field found nothing (F15)](bugs/search/trailing-stop-filter-kept-state.md)
- [Two blending clauses shared one frequency under `dfs_query_then_fetch`](bugs/search/two-blending-clauses.md)
- [Five defects of the type variants and source filters](bugs/search/type-variant-defects.md)
- [An element of a typed array was a `def` (the rest of S10)](bugs/search/typed-array-element-was-def.md)
- [The history checker ignored hit order and points in time](bugs/search/unchecked-order-and-points-in-time.md)
- [Five kinds of search state were in no budget (L4, L5, L7, L8, L12)](bugs/search/uncounted-memory-of-searches.md)
- [The unmapped fields of a listing made a valid saved search fail the percolation](bugs/search/unmapped-fields-exceeded-the-clause-limit.md)
- [Readers that a scroll never used stayed open for four minutes](bugs/search/unused-readers-of-a-scroll.md)
- [`fvh` marked nothing for a sloppy phrase with indexed synonyms](bugs/search/vector-highlighter-missed-a-phrase.md)
- [The sort value of a missing integer changed between pages (US2, US3, US6)](bugs/search/widened-sort-changed-between-pages.md)
- [Word lists kept byte order marks, line ends and comments](bugs/search/word-lists-as-lines.md)
- [The sign of a zero extreme varied, and an empty pattern matched nothing](bugs/search/zero-extremes-and-the-empty-pattern.md)
- [`insert_zeros` counted the bucket before the first derivative](bugs/search/zero-for-the-first-derivative.md)

## bugs/snapshots

- [A snapshot of a lost cluster ran for ever](bugs/snapshots/abandoned-snapshots.md)
- [The restore of a read-only index could not be aborted](bugs/snapshots/abort-of-a-read-only-restore.md)
- [A blob name could leave the repository (R47)](bugs/snapshots/blob-name-left-the-repository.md)
- [A blocked repository call kept a snapshot running (TO14)](bugs/snapshots/blocked-call-kept-a-snapshot-running.md)
- [The end of a restore undid changes that were made during it](bugs/snapshots/changes-during-a-restore.md)
- [A single cluster contested its own repository](bugs/snapshots/cluster-contested-its-own-repository.md)
- [Two restores gave one alias to two indices (O6)](bugs/snapshots/concurrent-restores-shared-an-alias.md)
- [One corrupt bit of a repository's root lost every snapshot](bugs/snapshots/corrupt-root-lost-every-snapshot.md)
- [The cron range `SUN-SAT` was refused](bugs/snapshots/cron-range-from-sunday.md)
- [One damaged manifest stopped every deletion from freeing space](bugs/snapshots/damaged-manifest-stopped-deletions.md)
- [The destination of a cancelled live reindex restored as a complete index](bugs/snapshots/destination-of-a-cancelled-job.md)
- [A drain waited for a failed restore](bugs/snapshots/drain-waited-for-a-failed-restore.md)
- [An empty repository path allowed the working directory](bugs/snapshots/empty-repository-path.md)
- [One failed replacement left an alias on two indices, or on the wrong one (TO4)](bugs/snapshots/failed-replacement-split-an-alias.md)
- [A snapshot was successful after a failed fsync of its root](bugs/snapshots/failed-root-fsync-was-reported-as-success.md)
- [A first registration without the mount started a repository on the local disk](bugs/snapshots/first-registration-without-a-mount.md)
- [A copied cluster expired the original's snapshots at its first retention](bugs/snapshots/first-retention-of-a-copied-cluster.md)
- [The first snapshot went to a bare mount point](bugs/snapshots/first-snapshot-without-a-mount.md)
- [`force-master` repeated a restore over newer files](bugs/snapshots/force-master-repeated-a-restore.md)
- [A full repository could not be freed](bugs/snapshots/full-repository.md)
- [Requests passed the guards of snapshots](bugs/snapshots/guards-of-snapshot-requests.md)
- [A snapshot of 0.4.0 restored a half-filled destination that had its own alias](bugs/snapshots/half-filled-destination-with-its-own-alias.md)
- [A repository that was copied over itself gave an unclear error](bugs/snapshots/merged-repository-root.md)
- [The time value `1M` was read as one minute](bugs/snapshots/month-read-as-minute.md)
- [A mount point that 0.2.0 registered can pass for a new repository](bugs/snapshots/mount-point-of-an-earlier-release.md)
- [A partial snapshot named one missing shard of each index (TO6)](bugs/snapshots/partial-snapshot-named-one-shard.md)
- [A snapshot policy stopped when an excluded index was deleted](bugs/snapshots/policy-with-a-missing-exclusion.md)
- [The systemd unit made the repository read-only](bugs/snapshots/read-only-repository-under-systemd.md)
- [The verification of a read-only repository passed without a mount](bugs/snapshots/read-only-verification.md)
- [A deposed master listed a deleted snapshot again](bugs/snapshots/registration-by-a-deposed-master.md)
- [A repeated registration accepted a bare mount point](bugs/snapshots/repeated-registration-without-a-mount.md)
- [A repository was identified by its name](bugs/snapshots/repository-identity.md)
- [A short outage of a repository failed a restore for good](bugs/snapshots/repository-outages.md)
- [A symbolic link hid an unmounted repository from a registration](bugs/snapshots/repository-registered-through-a-link.md)
- [A snapshot in format version 3 made a shared repository unusable for 0.2.0](bugs/snapshots/repository-shared-with-an-earlier-release.md)
- [A repository without a root could pass for a new one](bugs/snapshots/repository-without-a-root.md)
- [A request got a 404 across a restore onto its closed index](bugs/snapshots/request-across-a-restore-onto-a-closed-index.md)
- [A restore onto a closed index changed what its filtered aliases select](bugs/snapshots/restore-changed-a-filtered-alias.md)
- [A restore onto a closed index was a 500 near the copy limit](bugs/snapshots/restore-failed-at-the-copy-limit.md)
- [A restore installed the zones of the lost cluster (O9)](bugs/snapshots/restore-installed-foreign-zones.md)
- [A restore before finalization broke the rollback](bugs/snapshots/restore-of-a-later-format.md)
- [A restore silently omitted a complete index](bugs/snapshots/restore-omitted-a-complete-index.md)
- [A failed restore lost the closed index](bugs/snapshots/restore-onto-a-closed-index.md)
- [A restore ignored the size of its shards](bugs/snapshots/restore-placement-by-size.md)
- [A restore onto a closed index refused a later alias with a fuzzy filter](bugs/snapshots/restore-refused-a-fuzzy-alias.md)
- [A restore reported success although a shard was lost](bugs/snapshots/restore-result-of-a-lost-shard.md)
- [A restore reported an index as restored that was still the closed one](bugs/snapshots/restore-result-of-a-pending-replacement.md)
- [A restore of the global state undid a drain](bugs/snapshots/restore-undid-a-drain.md)
- [A write that got a 404 was present after a restore](bugs/snapshots/restored-write-had-got-a-404.md)
- [`_cat/recovery` omitted running restores](bugs/snapshots/restores-in-cat-recovery.md)
- [Snapshots without an index expired those with data](bugs/snapshots/retention-by-empty-snapshots.md)
- [A cloned cluster deleted the original's snapshots](bugs/snapshots/retention-of-a-cloned-cluster.md)
- [A snapshot reused corrupt blobs](bugs/snapshots/reuse-of-corrupt-blobs.md)
- [A registration with a `base_path` listed an invalid prefix](bugs/snapshots/s3-prefix-with-two-slashes.md)
- [S3 requests had no Content-MD5, and a refused deletion passed the verification](bugs/snapshots/s3-requests-without-content-md5.md)
- [No repository could be registered on MinIO](bugs/snapshots/s3-server-closes-connections.md)
- [A search directly after a restore missed shards](bugs/snapshots/search-after-a-restore.md)
- [A second live reindex hid a half-filled index of a snapshot](bugs/snapshots/second-live-reindex-hid-a-half-filled-index.md)
- [A second name disabled the mount check of a repository of 0.2.0](bugs/snapshots/second-name-of-an-unmounted-repository.md)
- [A snapshot across an alias swap restored a write block](bugs/snapshots/snapshot-across-an-alias-swap.md)
- [SIGTERM closed the connection of a client that waited for a snapshot](bugs/snapshots/snapshot-clients-at-stop.md)
- [A restore installed the half-filled destination of a live reindex (TO3)](bugs/snapshots/snapshot-of-a-half-filled-destination.md)
- [A shard with many large values had no backup](bugs/snapshots/snapshots-of-many-values.md)
- [A stalled repository could not be left, and stopped the others](bugs/snapshots/stalled-repository.md)
- [Deleting a snapshot deleted another repository](bugs/snapshots/sweep-of-foreign-files.md)
- [Two names of one repository stopped its retention](bugs/snapshots/two-names-stopped-retention.md)
- [A short unmount failed a snapshot, which stayed `IN_PROGRESS`](bugs/snapshots/unmounted-repository.md)

## bugs/store

- [The conversion of 0.1.0 segments exhausted the heap](bugs/store/conversion-exhausted-the-heap.md)
- [Copies with different corrupt documents did not repair each other (R35)](bugs/store/copies-did-not-repair-each-other.md)
- [One corrupt document failed the other items of a multi-get](bugs/store/corrupt-document-failed-a-multi-get.md)
- [A corrupt record header prevented overwriting its document](bugs/store/corrupt-header-prevented-an-overwrite.md)
- [One corrupt record header stopped the garbage collection of a shard](bugs/store/corrupt-header-stopped-the-garbage-collection.md)
- [One corrupt byte in `node` or `cluster/membership` made all shards of a node unusable](bugs/store/corrupt-identity-file-stopped-a-node.md)
- [One corrupt byte in the last WAL group lost acknowledged writes](bugs/store/corrupt-last-wal-group-lost-writes.md)
- [A corrupt layout version kept a node from starting](bugs/store/corrupt-layout-version.md)
- [One corrupt block of metadata made a last copy red](bugs/store/corrupt-metadata-made-a-shard-red.md)
- [A corrupt record in a segment of 0.1.0 prevented every file copy](bugs/store/corrupt-record-in-a-first-release-segment.md)
- [A corrupt ID table or dictionary without parity made a last copy red](bugs/store/corrupt-tables-without-parity.md)
- [A corrupt tombstone blocked its ID (R37)](bugs/store/corrupt-tombstone-blocked-its-id.md)
- [A corrupt tombstone could not be cleared](bugs/store/corrupt-tombstone-was-permanent.md)
- [A corrupt sector of `wal/id` made all sole copies red (UD5)](bugs/store/corrupt-wal-id.md)
- [A failed fsync of `shards` was never repeated](bugs/store/failed-directory-fsync-was-not-repeated.md)
- [The fields of many small shards exhausted the heap (L1)](bugs/store/fields-of-small-shards-exhausted-the-heap.md)
- [The finalization did not protect the Raft log or unflushed writes (UD4)](bugs/store/finalization-left-old-layouts.md)
- [The finalization stopped a master whose disk was full (UD10)](bugs/store/finalization-on-a-full-master-disk.md)
- [A force merge delayed its shard's commits and file copies](bugs/store/force-merge-delayed-commits.md)
- [A node could not restart on a full copy-on-write file system](bugs/store/full-copy-on-write-file-system.md)
- [Keyword sorts failed on unconverted segments](bugs/store/keyword-sort-before-conversion.md)
- [Reads of a large head exhausted the heap](bugs/store/large-heads-outside-the-budget.md)
- [Concurrent merges of large heads exhausted the heap](bugs/store/merges-of-large-heads.md)
- [A missing file counted as proof of a new or empty state](bugs/store/missing-file-counted-as-new.md)
- [A missing `node` file destroyed its intact mirror (UD7)](bugs/store/missing-file-destroyed-its-mirror.md)
- [One search kept every block that it had read (L3)](bugs/store/one-search-exceeded-the-block-cache.md)
- [One sector of a small segment made a shard red](bugs/store/one-sector-of-a-small-segment-made-a-shard-red.md)
- [The mirror of the membership file lacked the processes of a rollback](bugs/store/outdated-membership-mirror.md)
- [Overload ended nodes, because searches kept flushed tails](bugs/store/overload-pinned-tails.md)
- [An overwrite of a whole document kept a corrupt value](bugs/store/overwrite-kept-a-corrupt-value.md)
- [An overwrite of a lost document left it lost on the replicas](bugs/store/overwrite-left-a-document-lost-on-replicas.md)
- [A patch over a corrupt record header lost intact values](bugs/store/patch-over-a-corrupt-header.md)
- [A transient read error lost values and deleted intact copies](bugs/store/read-errors-are-not-corruption.md)
- [A replay on a full disk failed beyond three eighths of the heap (D7)](bugs/store/replay-exceeded-the-heap.md)
- [A node that restarted on a full disk could not replay its WAL](bugs/store/replay-failed-on-a-full-disk.md)
- [A node could not restart on a disk that stayed full](bugs/store/restart-on-a-disk-that-stays-full.md)
- [One bit in a segment's header made a last copy red](bugs/store/segment-version-bit.md)
- [A separate `wal` or `shards` file system had no flood stage](bugs/store/separate-mount-had-no-flood-stage.md)
- [A shared index took its node past the flood stage](bugs/store/shared-index-crossed-the-flood-stage.md)
- [A searched shared index took its disk past the high watermark](bugs/store/shared-index-crossed-the-high-watermark.md)
- [The history checker accepted a compare-and-set with an outdated token](bugs/store/unchecked-outdated-tokens.md)
- [An unreadable redundant sector reported lost documents that did not exist (UD9)](bugs/store/uncommitted-repair.md)
- [One aggregation ended every data node](bugs/store/unmerged-results-not-counted.md)
- [An unreadable document on a last copy prevents every new replica (R36, open)](bugs/store/unreadable-document-prevented-replicas.md)
- [An unreadable sector of the mirrored Raft log stopped every start (UD1)](bugs/store/unreadable-raft-log-sector.md)
- [A document with an unreadable record on a sole copy could not be overwritten or deleted (UD8)](bugs/store/unreadable-record-blocked-writes.md)
- [An unreadable sector of an unused temporary file stopped every start (UD3)](bugs/store/unreadable-temporary-file.md)
- [An unreadable sector of a witness file stopped every start (UD2)](bugs/store/unreadable-witness-file.md)
- [An unwritten copy of release 0.3.0 was reported as corrupt after the upgrade](bugs/store/unwritten-copy-of-an-earlier-release.md)
- [A corrupt record header gave a wrong external version and no routing](bugs/store/versions-of-a-corrupt-header.md)
- [The identity of a WAL did not follow its segments](bugs/store/wal-identity-in-a-separate-file.md)

## bugs/tests

- [A test of heap allocation failed on two cores](bugs/tests/allocation-test-on-two-cores.md)
- [A bound on a reindex's duplicates depended on the seed](bugs/tests/bound-on-duplicates-depended-on-the-seed.md)
- [CI starved its own tests](bugs/tests/ci-starved-its-own-timeouts.md)
- [The fault tests' nodes did not load their class data archive](bugs/tests/class-data-archive-refused.md)
- [A test of corruption passed on a timeout](bugs/tests/corruption-test-accepted-a-timeout.md)
- [The simulator required liveness outside the promises](bugs/tests/false-liveness-failures.md)
- [The history checker passed a load without a successful search](bugs/tests/final-searches-hid-a-failed-load.md)
- [A test of a shared flush assumed another size ratio](bugs/tests/flush-test-assumed-another-size-ratio.md)
- [The load generator mixed up responses when it ran out of file descriptors](bugs/tests/generator-mixed-up-responses.md)
- [A client without a credential took all request memory](bugs/tests/probe-request-memory.md)
- [The simulator expected a full request table to keep all its entries](bugs/tests/probe-with-a-full-request-table.md)
- [The rebalancer moved the shard that a fault test moves](bugs/tests/rebalancer-moved-the-tested-shard.md)
- [A test of a repair raced with the deletion of the replaced file](bugs/tests/repair-test-raced-with-a-deletion.md)
- [Scenario tests passed only with their own seed](bugs/tests/scenarios-passed-only-with-their-seed.md)
- [The history checker accepted wrong pages and orders](bugs/tests/search-checks-that-could-not-fail.md)
- [No process test took snapshots under heavy writes of large values](bugs/tests/snapshot-fault-test.md)
- [Tests could lose their ports](bugs/tests/test-port-collisions.md)

# Independent check of release 0.4.0

A reviewer who had written none of the release checked the promises of the design, the README and `docs/guarantees.md` on real processes, with default settings.
All nodes shared 20 cores with other work at a load average of 50 to 200, so the times below show only orders of magnitude. Partitions were packet filters between network namespaces, or a proxy that blocks single lanes.
Killing a process does not test fsync, and no run cut the power. [The first check](independent-check.md) describes the history checker.

## Promises and what checked them

| promise | check |
|---|---|
| No acknowledged write is lost, a refused one has no effect, gets are linearizable, and no stale copy is promoted. | `bin/check-history`, and a closed-loop load of large documents with an exact model |
| A search sees every acknowledged write, also on a node that is cut off, and names each shard that it lacks. | the same, with pauses of 0.12 to 0.8 s around the lease, islands with a master, and lost masters |
| State versions apply in order, and no metadata change is undone. | `bin/check-history` |
| The shared index, the hit cache and the executor change no answer. | Random searches beside release 0.3.0, a point in time and a model of the sources, directly after edits. Shared files were corrupted, replaced by older ones, and mixed with another node's. |
| Result pages, fusion, `knn` and saved searches follow their definitions. | Brute-force models, through `opensearch-py`, under faults |
| A reindex counts each document once and carries its versions. | Scripted reindexes under moves, recreations and kills, then a reindex and a live reindex of the copy |
| The cluster becomes green without an operator, and serves without masters. | Flapping nodes, isolated nodes, 1,230 shards across elections and the loss of a zone, and an exhausted hedge budget |
| No request ends a node. | 52 rounds of oversized requests on a heap of 512 MB: the parts of one hit, scripts, vectors, percolation and `beider_morse` |

## Runs

| commit | run | faults | result |
|---|---|---|---|
| e899f91d | history, 284,268 requests, with dynamic fields | 17 | no violation |
| 1dc11626 | history, 273,052 requests, with live reindexes | 22 | no violation |
| 6f1abc40 | history, 198,251 requests of 20 KB, 1,230 shards in three zones | 13 | no violation |
| 4bc6fd17 | exact model, 1,148,433 acknowledged items | 12 | no violation |
| e899f91d, fd758e89, 4bc6fd17 | 6,687, 5,824 and 6,950 searches beside 0.3.0 | 11, 15, 14 | Two kinds of difference: the documented edges of a bounding box, and the order of ties, which the harness compared wrongly |
| e899f91d | 950 sequences of pages, 1,769 `knn` searches, 51,930 pairs of a listing and a saved search | 13 | equal to the models |
| 0d47e01b | 12 scripted reindexes | 24 | exact counts and copies |
| 0d47e01b | 1 million requests on 300 keep-alive connections, each with a token | short pauses | Each response had its request's token. |
| bbc1474d | history under overload, 4,266,540 requests and bulk items, of which 1,038,442 writes got a 429 | 15 | no violation |

The check was repeated on the release's product code, 87bcc472.

| run | faults | result |
|---|---|---|
| history, 436,466 requests, with dynamic fields | 28, of 22 kinds | no violation |
| 2,341 searches beside 0.3.0, and 840 beside a point in time | 7 | equal |
| 125 sequences of pages, 234 `knn` searches, 1,860 pairs of a listing and a saved search | 7 | equal to the models |
| the 81 requests of the sample listings, beside OpenSearch 3.5 | none | equal |

## Findings

No run lost a write or gave a wrong answer.

| finding | outcome |
|---|---|
| A node in a crash loop was never rebuilt. | [Fixed](../bugs/control-plane/crash-loop-prevented-a-rebuild.md) |
| Without masters, searches beyond the hedge budget waited 60 s for a frozen node. | [Fixed](../bugs/search/exhausted-hedge-budget.md) |
| Two of six data nodes that reached only each other and the masters got no mark, and their shards' writes failed throughout. | Fixed in bbc5e91e; they failed over within 3.5 s. An even split of two or four data nodes is a known issue. |
| `opensearch-java` cannot parse the sections `indices` and `process` of `_nodes/stats`. | Documented. It requires about 20 figures that the node does not measure. |
| `opensearch-java` cannot parse `include_defaults` of an index that sets `index.knn`, because the default of `index.knn` is then an object. | Left. Not compared with OpenSearch, whose package lacks the k-NN plugin. |
| `beider_morse` took 2.5 s for 1,000 hyphenated words of 60 characters, in the write and again in the shard's next search. | Left. Other indices were not delayed. |
| The history checker compared each retryable item with all writes of its key, and did not finish the overloaded history in 5 minutes. | Fixed. It groups the writes by request, and took under 100 s. |

An earlier check saw one swapped pair of hits between result pages. The 950 sequences, 372 of them hybrid, had no swap, not even among scores that differ in the last digit. It remains unexplained.
An exhausted probe budget needs hundreds of late peers, and was not tried on real processes.

## The scripts of earlier bugs

All 263 cases of the external bug scripts ran twice: first on e899f91d or d32c58a3, and then on e0a99cd3, whose server code is that of 87bcc472. In the second run, 255 passed unchanged.
The other eight have a set-up that this release has made invalid. Each passed on that code with the change in the last column.

| case | why it had no result | change |
|---|---|---|
| N18 | It reported missing documents, because it runs the documented `elasticdump` command for one of two slices. | Run both slices. |
| N36 | It kills the second of three lease witnesses before the first has been replaced, so writes time out as documented. | Wait 3 s between the kills. Its trigger, an unacknowledged index creation, is then not certain to occur. |
| K12, `island` | It cuts off two of three lease witnesses at once, so its delete cannot be acknowledged. | Use five data nodes. |
| N3, `retry_after_uncommitted_horizon` | It stops two of three lease witnesses. A relay also bypasses the link that it blocks, so the write usually commits before the failover. | Use five data nodes, and block the relays too. |
| N47, `lost_keep_alive` | Its proxy stalls a connection after the first reply. Under load that can be an earlier, shorter reply, and the request itself is then stalled. | Wait 3 s before the stall is armed. It also passed in some runs without that. |
| N49, twice | They require two copies with different scores, which live statistics exclude. | Remove that precondition. |
| K3, `forget` | It restarts a sole master while one of its witnesses is down, so no master is elected. | Use three masters, and wait for health in place of `/_ready`. |

# Independent check of release 0.5.0

An independent tester ran all 472 cases of the external scripts of earlier bugs on 9ebff40b. Each script starts its own cluster of real processes.
About eight cases ran at a time, on 12 cores that were shared with other work at a load average of 70 to 250, so the times below show only orders of magnitude.
Each case ran once unless a table says otherwise, and one pass does not prove the fix of a bug that depends on timing.

## Runs

| scripts | cases | passed unchanged | reported their bug | had no result |
|---|---|---|---|---|
| the bugs of 0.4.0 | 209 | 198 | 7 | 4 |
| the bugs of 0.2.0 and 0.3.0 | 263 | 252 | 2 | 9 |

Of the 22 cases that did not pass, 5 show a known issue, 1 shows a new bug, 12 need another set-up, and 4 depend on timing.
The 81 requests of the sample listings had equal responses on OpenSearch 3.5. The script of N29 that starts 81 nodes is not among the cases, and was not run.
On 7c61cb15, the sample listings were equal again, and 46 cases on synonyms, migration, jobs and clients had the results that this entry expects. The other cases were not repeated there.

## Findings

No case lost a write or gave a wrong answer, apart from the known issue of R13. Two bugs were not listed.

| finding | cause |
|---|---|
| N22, `facets`: 8 of 10 runs of a large aggregation on heaps of 512 MB got a 500 `request_ended_node_exception`, although no node exited. The other two got the 400 of `http.max_response_size`, as did all three on 0.4.0. | The garbage collector paused the data nodes for up to 4.5 s, and the master marked them offline, in both releases. From reading, `ScatterRound` takes that mark for an exit if the search has reported that it endangers the heap. At a load average of about 30, all three runs got the 400 within 10 s, and no node was marked. |
| A `requests_per_second` with over 15 decimals, such as `0.022222222222222223`, is a 400 which says that the value must be greater than 0. An adapted script of N56 sent it. | The pattern in `JobRequestParser.parseRate` allowed 15 decimals, as in 0.4.0. It is [fixed](../bugs/jobs/computed-rate-was-refused.md). |

## Cases that show a known issue

| case | trigger in [Known issues](../../docs/known-issues.md) |
|---|---|
| R13 | A directory outside `/mnt` and `/media` is first registered as a repository without its mount. |
| R23 | All in-sync copies of a shard crash, and only one returns. |
| R26 | A sole master restarts while one of its witnesses is down. |
| R38, twice | A restored or new shard has taken no write, and its only copy is lost or returns on an old disk. |

## Cases that need another set-up

Each passed with the change in the last column. [The check of 0.4.0](independent-check-of-0.4.0.md) had to adapt N3, N18, N49 and K3 too. Its other three cases passed unchanged, but N47 failed its set-up in a second run, for the reason given there.

| case | why it did not pass | change |
|---|---|---|
| R57, twice | They need the rolling upgrade from 0.3.0, which this release has removed. | Start from 0.4.0. That release has the features which the cases use, so they now check only the rolling upgrade and its rollback. |
| S15 | It compares the sort values of `_doc` in two indices. Those are now the IDs, and the script numbers its IDs across the excluded documents. | Give the visible documents the same IDs in both indices. |
| D1 | It requires a lost document after the intact replica has returned, but that replica now repairs it. | Find the lost document before the return. All three copies then had its source, so the overwrite no longer meets a lost document. |
| N3, `retry_after_uncommitted_horizon` | It stops two of three lease witnesses of a sole master, which is a known issue. | Use five data nodes, and block the relays too. |
| N18 | It reads the `elasticdump` command from a page that has moved. | Read the migration guide, and run both slices. |
| N34, `force_master_lost_mapping` | `force-master` now refuses a master that stopped before the others. | Add `--other-masters-lost`. |
| N49, twice | They require two copies with different scores, which live statistics exclude. | Remove that precondition. |
| N56, `waiting_job_answers_404` | It needs writes on a cluster's only data node while the master is paused, which now wait. | Use two data nodes. Also leave 40 s instead of 20 s between a job's batches, because the set-up timed out once with 20 s. |
| K3, `forget` | It restarts a sole master while one of its witnesses is down, which is a known issue. | Use three masters, and wait for health in place of `/_ready`. |
| W2 | It requires the source of a retried update that a later write has replaced. The response now has the [documented](../../docs/reference/writes.md) `get.error`. | Accept a `get` that has an `error` and no source. |

## Cases that depend on timing

The reruns also shared their cores with other work.

| case | what happened | reruns |
|---|---|---|
| H1, `paused_node` | Its reroute has a `timeout` of 1 ms. That was a 503, and the shard did not move. | It passed in 1 of 4 runs. With 30 s for the preparatory moves and 100 ms for the last one, it passed in 2 of 2. |
| M3 | A write took 8.8 s, against the script's limit of 5 s. The slow node was marked offline after 1,500 ms, and not after the 6,000 ms of the bug. | It took 17.2 s at a load average of about 200. The case passed with 3.5 s at about 150, and with 1.8 s at about 30. |
| N54 | Its first bulk request timed out twice after 60 s, because a node with 9,216 shards was still opening them, although health was green. | With a `timeout` of 400 s, that request took 120 s on both this release and 0.4.0, side by side, and the case passed. It passed unchanged at a load average of about 30. |
| N58 | An update that the script sends while its proxy blocks a connection timed out waiting for the in-sync copies. The proxy may have blocked the replication too, but the cause is not confirmed. | It passed in 10 of 10 runs. |

## The repetition on e2c7faef

All 472 cases ran again, and 468 had the verdicts above. The 81 requests on recorded listings passed. Later commits change only the compilation of flat synonyms and of a confined scroll.

| case | result | explanation |
|---|---|---|
| H1, twice | The set-up timed out. | Both passed when repeated. |
| M3 | A write took 23.8 s, and 31.9 s when repeated. | The load average was about 100, with a third of the CPU time stolen. The case depends on timing, as above. |
| N12 | The set-up timed out, twice. | Writes now [wait for each data node](../bugs/control-plane/leases-outlived-a-rollback.md) after `force-master`. A copy that runs `confirm-stopped` passed on that fix. |

A recorded load on the same commit had 27,743 requests under 194 faults, and no violation. A loaded cluster of 0.4.0 was upgraded node by node, with a rollback of a data node and a master, and had none either.

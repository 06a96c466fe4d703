# Independent check of the promises

A model that wrote none of the product's code listed the promises of the design, the README and `docs/`
(they are the first table of `docs/guarantees.md`), audited the history checker against them, and ran it
on separate machines.

## Audit of the checker

The core was sound: `_version` orders each key's writes, and every rule had a planted violation. These gaps were closed
in bd416c9 and e88d2ee:

| gap | now |
|---|---|
| A search with one failed shard was excused for any missing document. The server computes `successful` as `total - failed`, so checking that sum proves nothing. | Each document of a shard that is not named as failed must be there. |
| The final scan was repeated until the copies agreed, and the earlier scans were discarded. | Every scan of every copy is checked as a search. |
| The final writes overwrote deleted keys before the copies were compared. | Copies are scanned before and after them. |
| Only two numbers of a source were compared. | The whole source is. |
| 503 `cluster_block_exception` counted as an unknown outcome, though the manual says that nothing was written. Malformed JSON counted as no response. | The first is a failed write, the second a violation. |
| A history in which nothing succeeded passed. | `INCOMPLETE_HISTORY` |
| Not checked: the order of bulk items, reused sequence numbers, a document stored twice. Not sent: scrolls, aliases, dynamic fields, and sales and `refresh` in bulk requests. | All are. |

Planted histories test the checker, but not whether the load reaches a bug. So rules of the product were disabled,
one at a time in a scratch build, under the real-process tests:

| disabled rule | fault | violations |
|---|---|---|
| read barrier | isolated primary | **none at first**; then 9, 2 and 5 `STALE_GET` in three runs |
| a refresh waits for old leases | isolated primary | 17 `STALE_SEARCH` |
| the commit point waits for replicas | isolated primary | 21 `LOST_WRITE` |
| an acknowledgement waits for an offline node's lease | isolated primary | 6 `METADATA_UNDONE` |
| request deduplication | one-way partitions | 65 `REPEATED_WRITE`, 104 `FAILED_WRITE_APPLIED` |
| tombstones survive a failover | kill | 24 `SOLD_LISTING_RETURNED` |
| every failed shard is named (only the first was) | no in-sync copy | 32 `SILENTLY_PARTIAL_SEARCH` |
| copies on old disks leave the in-sync set | old disk returns alone | 1,070 `LOST_WRITE` |
| fsync of the WAL | power loss of all machines, just after a `sync` | 39 `LOST_WRITE`, 122 `STALE_GET` |

The missing barrier passed because a deposed primary serves for only about 3 s, in which few gets reach it for a key
that has changed. The load now reads each single write back through another node. The last row shows that these
machines' power loss does drop unsynced data.

## Method

Eight virtual machines (AMD EPYC, traffic through tunnels that use the same cores): three masters with 1 core, four
data nodes with 2 cores and a 3 GB heap, and a client with 8 cores. All settings were defaults. Without faults, the
warm cluster sustained 4,200 operations/s of `wulan bench`, and 1,800 in its first two minutes. The load was:

    bin/wulan bench --urls DATA_NODES --profile market --phase run --rate 2000
    bin/check-history --urls ALL_NODES --rate 500 --shards 8 --dynamic-fields

The recorder adds about 1,000 requests and bulk items a second. Together they overload a restarted node, so
faults also met backlogs and 429s.

| schedule | faults, in order |
|---|---|
| A, 620 s | Kill and freeze of a data node and of the elected master. An empty, then an old disk on a data node, and on a master; old disks are snapshots of a running node. An old master disk and a lagging master return before the intact one. All data nodes killed, and one returns alone for 40 s with an old disk. All masters killed. Seven partitions: two-way, one-way in each direction, and partial. Power loss of a data node, of a master, and twice of all nodes. |
| B, 560 s, recorder with `--replicas 2 --padding 2000` | A full disk on a data node. SIGTERM. Wall clocks moved by an hour. Random blocks in a stopped node's segment and WAL files. A full disk on the master, then on all data nodes. A disk at 10 operations/s. 20% packet loss with reordering. An empty disk, and power loss during its rebuild. Power loss of all nodes twice in 12 s, then of all data nodes. |

## Runs

| commit | schedule | recorded requests | failed | violations | `wulan bench`: wrong answers, lost writes | green without an operator |
|---|---|---|---|---|---|---|
| 764139c | A, first version | 622,736 | 84,060 | 0 | 69, 64, after `accept_data_loss` | no: see below |
| dccdbe8 | A | 698,922 | 106,171 | 0 | 0, 0 | no: finding 3 |
| f0adcdd | B | 639,886 | 29,151 | 0 | 0, 0 | yes |
| a75ab46, after all fixes | A | 697,539 | 122,359 | 0 | 0, 0 | yes |

Schedule B was not repeated on the last commit, for lack of machine time.

Most failed requests were never sent, because their node was down or had 512 unanswered. Where the cluster stayed red,
`accept_data_loss` ended that after the load, so that the final reads could run; otherwise the result would have been
`NO_RECOVERY`.

The first schedule was wrong. It killed the data nodes 0.3 s apart, in which time three shards shrank to one in-sync
copy, and it then rolled that disk back. P1 does not cover that, and the shards rightly stayed red. The schedule now
freezes the masters during those kills, which keeps both copies in sync. A second model reviewed that change.

## Findings

| | finding | cause | fix |
|---|---|---|---|
| 1 | A restarted node left new connections unanswered for 25 to 34 s, with up to 1,500 in its accept queue. | Netty's epoll transport accepts one connection in each iteration of a loop that was saturated. | 80b9720 |
| 2 | A write waited 7.3 s for a frozen node, although the failover took 1.3 s. | The primary refused a retry by naming the start of its request table, which had moved again by the next attempt. | 8646077 |
| 3 | A new, empty index stayed red for good. | The master took a dead process for online because its successor accepted connections, and started the shard's only copy there. The successor had an old disk. | 37fc37a |
| 4 | After one 4 KiB block of an open segment was zeroed, gets answered "not found" for 344 of 20,000 documents (one node, no load). | The ID table was verified only when the store opened. | 33fce70 |
| 5 | On an overloaded machine, searches were partial, and said so, while a primary and its replica were separated. | They waited 3 s for a read lease, and the removal took 4 s. | c7041fa |

After the fixes, the longest write wait for a frozen node was 1.6 s, and the zeroed block gave errors instead of
wrong answers. A restarted node is still slow under this load: the longest write after two such restarts was 8 and
12 s, against 30 and 34 s before. Cold JVMs on 2 cores are the likely cause; that was not profiled.

Two limits remain inside the fault model, and `docs/guarantees.md` states them. Both come from reading, not from a run: a
block of Lucene's files that changes under an open store can make searches wrong until it is next verified, and a
wall-clock jump beyond `index.gc_deletes` expires tombstones early.

## Reviewed changes of tests

- **The simulator checks each routing change instead of each batch.** The correction is right: the same two changes in
  two versions always passed. It still fails when a failed last copy is dropped (seed 115). But it accepted dropping the
  only intact copy while any in-sync entry remained, even an offline one: such a scratch change passed 1,500 seeds.
  Since 115cb77 an intact or active copy must remain, which catches that change at seed 1,459.
- **A test's own probes bypass the load's request limit** (7d9a98d). Accepted: a probe was never sent.
- **Tests that allow no failed request first wait for a warm cluster** (d5bb5f8). Accepted: on 2 cores the cold cluster
  answered 429 before any fault. The rate, faults and assertion are unchanged.

## Power loss on the new store

At 721b743, three machines of 2 cores each ran a node with both roles, and a fourth ran `bin/check-history` for 270 s at 200
operations/s, with 20 KB of padding so that updates travel as patches. Power was cut eight times on one machine and four times
on all three, which dropped their unsynced writes, and one machine was partitioned once. The 121,176 requests showed no violation,
and the cluster became green without an operator. The author of the format changes ran this, so it is not an independent check.

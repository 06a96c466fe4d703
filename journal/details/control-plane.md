# Details of the control plane and of placement that the manual omits

The manual of 0.4.0 states rules and leaves out their rarest cases and internal constants. This file has those cases, as they were at that release.

## Changes of the state

| package | runs on | does |
|---|---|---|
| `wulan.consensus` | masters; witness marks on every node | Raft, its log file, admission of restarted voters |
| `wulan.lease` | every node | the state machines of the state lease |
| `wulan.master.service` | masters | leader loop, publisher, acknowledgements, failure detector |
| `wulan.master.protocol` | both | the messages between nodes and masters |
| `wulan.coordinator.cluster` | every node | heartbeats, join, applier, state lease, `MasterClient` |

1. A node sends a `MasterRequest` to the master, and again after a failure or an election. It takes effect
   at most once.
2. The master runs the queued requests, up to 4 MB of changes, through its `MasterComponent`s, then lets them reconcile. The changes
   become one Raft entry, whose index is the state version. One entry is in flight at a time, and entries
   are at least 50 µs per node apart. An idle cluster adds no versions. An unexpected exception in a component fails that request with a 500, and is counted.
3. After the commit, the delta is encoded once, deflated from 4 KB on, and sent to every node.
   A node has at most one unanswered
   message, so a slow node gets larger batches and delays nobody.
4. Each delta names its predecessor's hash. A node applies only the next version, and stops on a mismatch.
   A new master resumes each node from the version in its heartbeat.
5. A new node, or one more than 4,096 deltas or 16 MB behind, fetches a compressed snapshot from a follower,
   in 256 KB chunks at up to 32 MB/s a master. It joins once it has caught up.
6. With more than 32 nodes, the master sends deltas of over 512 bytes at 10 MB/s, after a burst of 4 MB, and to the lease grantors first. It tells the other nodes to fetch them from a
   *relay*: a data node that has just reported them as applied. A relay serves 4 MB or 32 nodes for each report, so 1,000 nodes get a delta of 400 kB in three steps.
   Every node reports to the master itself. A node whose relay does not answer in about 200 ms waits for the master's budget, and one that is over 4 MB behind fetches a snapshot.
   A grantor answers the fetches of lease holders at up to 6 MB/s.

A request takes effect at most once, and never after it has been refused. A 503 leaves its outcome unknown. No rule below
uses a clock.

| an attempt that | gets |
|---|---|
| names another term than the master's | nothing; the sender repeats it for the current term |
| repeats one of the term's latest 16,384 requests | the same outcome |
| has a request ID no higher than one of its sender whose outcome was discarded | 503 `request_outcome_unknown_exception`, also if it is a first attempt |
| repeats a request that changed the state in an earlier term | success; the state keeps the latest 1,024 records of such requests |
| follows an attempt in an earlier term, and is older than all of those records | the same 503 |

Joins and the primaries' changes of in-sync sets have no record, because each names the process, term or epoch to which it applies.

The new fields of a document only add to a mapping. If a client has defined one of them meanwhile, that definition stays, and the
primary parses the document again.

Every node holds the whole state. The master decodes each request from bytes, and decodes and applies each entry before it proposes
it, so it commits nothing that a node cannot read. Such a request gets a 400. A change of more than two indices or index templates, or of the settings of a restore, is
validated on a background thread, while failovers and other changes proceed.

A JSON value of 256 bytes or more, such as a synonym list or an alias filter, is held once in a process, however many indices have
it. A request, an entry and a snapshot also encode it, and each mapping, once.

| bounded | by | beyond it |
|---|---|---|
| the estimated heap of all indices' definitions, templates, settings, credentials, repositories and policies | `cluster.max_metadata_size`, `64mb` | 400 |
| the encoded size of one metadata request | a quarter of that | 400 |
| the encoded metadata of the indices that one request changes, if there are several | half of that | 400 |
| the fields of all indices or index templates whose mappings one request changes, if there are several | 1,000,000 | 400 |
| the new or changed fields of the distinct mappings that one request changes, if there are several | 200,000 | 400 |
| the definitions of all running jobs | 16 MB | 429 |
| the outcomes of ended jobs | 16 MB, and 1,000 characters for each reason | the oldest are dropped |

A distinct synonym list of 1 MB counts about 4 MB, and a field of a distinct mapping about 300 bytes. Keep the limit below an eighth
of the smallest heap. A cluster above it still accepts deletions, restores, snapshots, every change that does not enlarge the
metadata, and settings of up to 4 KB other than analysis. It refuses new indices, and documents with new fields.

- A change takes about 0.2 s longer to be acknowledged just after any node has failed. A node that is stopped with SIGTERM
  surrenders its lease, and delays nothing.
- After most lease witnesses have failed at once, changes commit but answer `"acknowledged": false`.
- Offline nodes stay registered until `wulan admin forget`. Forget a node only when its process is stopped.
- An offline node whose address has been taken by a node with a new disk is forgotten automatically once it
  holds no shard copy.
- The writes of a shard that has lost a copy wait for the same rule, applied to that copy's node alone.

## Joining

| a node is refused if | because | remedy |
|---|---|---|
| its `--cluster-name` differs from the cluster's | it was given another cluster's masters, and would receive that cluster's copies | Correct the name or `--masters`. Its disk is not bound to the cluster. |
| its disk holds another cluster UUID | its data belongs to that cluster | Correct `--masters`, or empty the directory. |
| its name is new to its node ID and is online at another address | commands that take a name would be ambiguous | Change `--name`. It joins once the other node is offline. |
| its `--zone` is new to it and is not in `cluster.zones` | a mistyped zone would count as another failure domain | Correct `--zone`, or add the zone to that setting. |
| its node ID is online at another address | its data directory is a copy | Empty the directory. If the original has stopped, it joins within seconds. |
| it has run beside a process with its node ID | the same | Restart it with an empty directory. It never takes over the ID, even when the original is paused. |
| it has an old disk and a new address | the original can still be running | Empty the directory, or `wulan admin forget` the original. |
| it has a new address, and the process at the previous one can still hold a state lease | that process could serve stale reads | See Moving a node. |
| a process on an outdated copy of its directory is online | a node ID has one process at a time | Stop that process, and keep this directory. |
| it has applied a state version that the masters lack | the masters' disks were restored | See Restored masters. |

The first master gives the cluster its name, `wulan` by default. A cluster of release 0.1.0 gets the name of its first
upgraded master. To rename a cluster, set `cluster.name`, and restart each node with the new `--cluster-name`.

| event | when it applies |
|---|---|
| Its process has recorded a clean shutdown. | The node was stopped with SIGTERM while a master was elected. |
| Its offline mark is acknowledged. | A few nodes move after a crash. They join by themselves. |
| An operator has confirmed that its process has stopped. | Most data nodes, or the only one, move after a crash. |

The command takes names, IDs and patterns of offline nodes. Any node serves it while a master is elected, also one that cannot join; on a secured cluster,
such a node accepts only the `admin` credential of its security directory. A confirmed node keeps its copies, and no write or metadata change waits for it.
Its next process is still checked for an old disk. If the confirmed process does run, it stays out of the cluster until it is restarted.

## Failure detection

| the master sees | marks the node offline |
|---|---|
| a closed connection, and a new one fails or another process sends a heartbeat with its ID | at once |
| no lease request from a data node, each of whose shards has another active copy on a node that is on time | after 0.6 s, plus twice the recent lateness of its requests or of a tenth of all nodes'. This applies to at most 3% of the nodes, or two, in 30 s, and to none if more are silent. |
| no heartbeat | after 1.5 s, plus twice the recent lateness of this node's heartbeats or of a tenth of all nodes'; at most 10 s |
| silence of a node evicted three or four times, each within 30 s of the last | after 2 or 4 times that |
| silence of most nodes, and at least three | after 10 s |
| heartbeats from a node that hears no reply, as when its transport port is blocked | after 0.6 to 1 s under the conditions of the second row, and otherwise 3 s |
| an fsync pending for 5 s | until it ends |
| a data loop that has started no task for 5 s | until it does |
| no state applied for 30 s while behind | until it catches up |
| it and three live data nodes get no answer to their pings of each other (two, in a cluster of three), and such reports have lasted 0.6 s | until the pings are answered, for at most 60 s |

Unanswered pings count only between nodes whose heartbeats this master receives on time, and not for 5 s after a node's pause or 12 s after its rejoin.
The node with the most unreachable peers goes offline first, unless it has a shard's last active copy. Indices without replicas count for that only if the node has no replicated shard.
A node that stays online for a last copy keeps all its primaries, which remove the replicas that they cannot reach. If no relay reaches it either, stop it or repair its network.
If a node goes offline in this way again within a minute, it stays offline for at least 5 s, doubling to 40 s, unless a shard waits for it.

Time in which the master itself was paused does not count. A new master starts from the silence that it observed as a follower, except for
the time in which it heard at most half of the nodes. Followers start an election at once when the
master's connection closes, and after 1.5 s of silence. Pre-vote keeps a partly connected master from
deposing a healthy one. A voter postpones its campaign for another's pre-vote at most once in 2 s, so a master that only
sends delays no election. The round trip between masters must be well below 1.5 s. A master steps down after 2 s without a quorum or 5 s with a stalled disk, and hands
over its leadership on SIGTERM. It also hands over to a master that has reached strictly more nodes for 3 s.

| a node observes | it then |
|---|---|
| a call or a replicated write that is unanswered for 0.1 to 0.2 s | probes that peer directly, twice a second, and ten times a second during 1 s of every 5 |
| a direct probe that is unanswered for 0.1 s | probes through other nodes too. It omits that for the first 0.5 s if the peer has recently been late on all routes. |
| an answer through a relay, while the direct probe is still unanswered | uses that relay until the direct link answers. After 0.5 s of silence, it repeats the calls that were lost. |
| three such stalls, each within 20 s of the last | uses the relay until the direct link has had no stall for 20 s |

A node limits these probes for all its peers together: after a burst of 64, each lane starts 30 probes a second for overdue calls. In a cluster of over 17 nodes, the rates fall in proportion to the node count, and the burst down to 16, because all nodes probe the same congested machine.
So while many peers are late, finding a broken link or a lost call takes seconds, and on hundreds of nodes can take until the call's timeout.
A pause or an overload of the peer delays both routes, so it causes no detour. A node whose replication stalls with three peers goes offline by the last row of the table above, unless it has a shard's last active copy.
If no relay reaches a replica either, its primary removes it. Replication uses relays once the upgrade to format version 4 is finalized.
Any node can be a relay, a master too. A message of over 256 KiB passes it in fragments of that size, each of which the destination acknowledges, so a relay holds only one fragment for each pair of nodes.
Until the upgrade to format version 4 is finalized, a relay needs about three times a message's size in heap, and a message of over 112 MiB takes only the direct link.

A node that is short of CPU time answers late, but it has not failed, and moving its load would make other nodes late.
When a replica has been silent for 0.6 s, or its log has not advanced for 2.5 s, its primary pings that node on the control connection. If the answers show a
delay of 300 ms, the primary waits for the replica, for up to 30 s, and reports nothing.

Only the master gives up such a node. Each heartbeat carries the recent delay of the node's data loop and of its fsyncs.
A link that loses packets delays messages too. While a heartbeat of the last 8 s has taken as long as the threshold, a data node pings two others, and
reports the smallest of the three longest round trips. Once that reaches the threshold, it reports the second smallest, because losses are random.

## Masters

`--masters` lists the transport address of every master, spelled as in that master's `--transport`. The first
start needs all of them, with the same list. The elected master keeps one voter at each address in its list.
It removes a voter only when the lists of more than half of the voters, its own among them, lack that address. It logs
each change of the voters, and each master whose list differs from its own.

| situation | outcome |
|---|---|
| a master restarts | It votes again once the witness marks show that its disk is current, or once all other masters have answered and it has copied the newest log. |
| two of three are down, one restarts | A master is elected, provided that the read quorum of its witnesses, below, answers. If the masters are the only data nodes and the two failed at once, it needs the other one too. |
| a master has an empty disk | It has a new ID. It catches up, and then replaces its predecessor as a voter. |
| a master has an old disk or a corrupt log | It waits for all other masters, and is repaired from them. |
| a master returns after its witnesses were lost and another master was replaced at a new address | It waits for the replaced master. While the others have an elected master, restart it with an empty directory. |
| the only master restarts | It waits for all of its witnesses. |
| the only master has an old disk or a corrupt log | It stops. |
| a master moves to another address | Restart the masters one at a time with the new list, the moving one last, and then the data nodes. A moved master is yellow until the elected master lists its new address. The only master needs a confirmation, and moving most masters at once needs `force-master`. |
| a copy of the only master, or of all masters, runs with its own list | Nodes give it no heartbeat and store none of its marks, because their `--masters` lacks its address. Only a master that was the elected one at its clean shutdown is followed to an unlisted address. |
| a master runs on a copy of another's directory | It has no vote while the original's address is listed, even if the original is paused. Restart it with an empty directory. |
| masters are added | Restart the existing masters one at a time with the longer list, and start the new ones with it. Then update the data nodes. |
| five masters become three | Restart the three that stay with the shorter list, one at a time. Stop the other two, and `forget` them. |
| three masters become one | Stop all three, and run `force-master` on the one that was elected, which has every change. |
| all masters have empty disks | They form a new cluster. The data nodes refuse its UUID and keep their data. |
| most master disks are destroyed | No master is elected until an operator runs `force-master`, below. |

A master that cannot vote logs what it waits for (`cannot vote yet: ...` or `cannot vote or commit: ...`).

**Witness marks.** Before a master's vote or log write counts, the master stores the write's sequence number on a
write quorum of its witnesses, or else on all other masters. A disk that ends before a stored mark is old. The
witnesses are up to nine online data nodes, spread evenly over the zones and hosts, so that a write quorum survives
the loss of any one of those. If only masters hold data, every online master is a witness. Among five data nodes or fewer, a
witness that is marked offline stays one while it answers. Once the last data node has stopped cleanly, the witnesses are chosen
from all that have. The file of marks is allocated in advance, so a full disk stores them too.

A restarted master needs those answers only while another master stays away, and it waits 2 s for the remaining
witnesses. With one master down and no write quorum of witnesses, nothing commits, and the elected master steps down,
until that master or enough witnesses return. So a majority of masters alone does not suffice: without these waits, one old disk
and one master that missed a change would form a majority that undoes it.

Start it, start the other masters with empty disks, and restart the data nodes. Changes that this master lacked are
lost. Every shard starts a new history in a term above any that its copies can hold, also a shard
that starts only later. Every mapping gets a version above the lost ones; a field that only they had is unmapped. The files
of indices that the lost changes created stay on the data nodes, but cannot be searched. A shard that the lost changes
moved can start on an outdated or empty copy; `retained_files` in `_cluster/health` then names the nodes with its newer files.

The new terms and mapping versions are the time in epoch milliseconds. The command refuses
while a stored term is ahead of the clock, as for up to 12 days after a restore by release 0.3.0. Then wait, or pass a `--first-term` that is
a million above both the stored term and the `--first-term` of every earlier run.

A restore and a live reindex take their first term from the same function: the time in epoch milliseconds, but at least 1,000 above the
term of the index that they continue or replace. So `_primary_term` needs a 64-bit integer.

A sole master commits after one witness has stored its mark. It commits without a mark only if no witness answers at all within 1 s, or
within 100 ms once all are offline. So it commits nothing while every witness that answers has a stalled disk; stopping those nodes ends the wait.
A client's metadata change that is committed without a mark takes effect, but answers `"acknowledged": false` unless a witness returns or all are
forgotten within its timeout. Failovers, writes, the indices and fields that writes create, jobs and restores do not wait for that.

After a restart it waits for all of its witnesses, also at new addresses. These are the data nodes that were online when it stopped, up to
nine, or else the last ones that were online and have not been forgotten. If one is lost, start a node with an empty directory at its address, or run
`force-master`. At its first start after an upgrade with a full restart, it waits only 5 s.

Each elected master has a random leadership ID, and the state lists the last version of the latest 1,024. Every node
stores the ID and version that it has applied, and sends them in its heartbeats. Masters that were all restored from a
backup lack that version, even after they have passed its number. They and the node then refuse each other, and nothing is
deleted. Running data nodes keep serving healthy shards, as they do without masters, and ignore data nodes that follow the restored masters.
Restarted ones wait. Start the
masters on their current disks, or accept the loss with `force-master`.

## Restarted copies

**Clean shutdown.** As its last step after SIGTERM, a node stops acknowledging writes and stores a random token on its disk
and with the masters. The token proves a copy if both are equal, and if it is from the process under which the copy entered
the in-sync set. A node that stops without a reachable master has no token.

**Old disks.** A node's disk lists its recent processes with the final WAL position of each. The masters know the position from
each process's heartbeats. A disk is old if it lacks the process that an in-sync entry names, or ends before that position.
This disqualifies the running process. The entry stays, so the shard recovers when the node returns with its current disk.

A process that gets the only in-sync copy of a shard gets up to three witnesses in the same state version. That copy commits an
operation only after a majority of them has fsynced a WAL position that covers it. One message covers all shards of the node.

Only the primary removes its last intact replica, and the state then records its position too. It gets its witnesses first, and needs their marks from
its request on. A last replica that is surplus or has a failed store is marked as *retiring*, and stays in sync until the primary has removed it.
`forget` waits for the same removal, unless it has `--accept-data-loss`.

After a crash, the node reads the position from its witnesses, and the master marks a disk that ends before it as old. A witness
that has been forgotten or has returned with an empty disk is not waited for. So a `forget` that would leave less than a read quorum
needs `--accept-data-loss`. A witness that has been read refuses the positions of the earlier process, which can still be running if its
directory was copied.

| other online data nodes that are not masters | witnesses | must store a position | must answer after a crash |
|---|---|---|---|
| three or more | three of them, in other zones and on other hosts if possible | 2 | 2 |
| two | both, and a master | 2 | 2 |
| one | that node | 1 | 1 |
| none | three, two or one of the masters | 2, 2 or 1 | 2, 1 or 1 |

The process has the master replace a witness that is offline, slow or stopping, that fails, or that has not answered for 1 s.
Writes wait for that only if too few witnesses remain. The replacement records the position in the state, and until it is
applied, a write needs a majority of both sets. A cluster's only data node does not wait for a witness that fails, so that it takes
writes without masters.

The state also lists the latest 4,096 deleted indices. A node deletes the files of an index that the state lacks only if it is on that list.

- Guarantees lists the rollbacks of a disk that cannot be detected.
- A copy of a data directory that does not look old joins like a moved node, once the original can serve nothing. Its shards are
  restarted copies, which serve only after a comparison.
- A node stores its applied version within about 200 ms. After a crash, only the witness marks reveal the loss of a later version.
- One master disk may be old, empty or corrupt at a time. If two are, entries that only they held are lost. If a
  witness mark shows this, the survivor waits for an operator; a node that has applied a lost version refuses the masters.

| file | content |
|---|---|
| `raft/log` | term, vote, snapshot and entries in checksummed frames; compacted every 1,000 entries or 8 MB |
| `master/progress` | WAL positions and the acknowledged version |
| `cluster/disk-probe` | synced once a second while the node is slow, to measure its disk |
| `witness/marks` | each master's highest mark |
| `witness/wal-marks` | the WAL position of each process of which this node is a witness |
| `master/move` | the operator's consent from `confirm-stopped --data-dir` |
| `master/rollback` | the operator's consent from `force-master` |
| `cluster/membership` | the cluster UUID, and the boot ID, final WAL position and shutdown token of recent processes |
| `wal/end` | where the last start found the end of the WAL. If it is corrupt, the node logs an error and writes it again |
| `wal/boots` | the last 64 processes that started with this WAL and its present corruption |
| `wal/id` | the ID of a WAL that a restart found empty before format version 4; a later one has its ID in each group |
| `cluster/wal-history` | the WAL and the position of recent processes. If it is corrupt, the disk counts as old |
| `cluster/applied` | the leadership ID and version of the latest applied state |

## The state lease in an upgrade

Until the upgrade is finalized, the cluster uses the 5 s lease of that release. A heartbeat reply renews it, or else a poll of all data nodes, and a version is
acknowledged 5.6 s after half of the data nodes have applied it. The version after the finalization has the first groups. A node that applies it gives up its
5 s lease, and no later version is acknowledged before that version is, by the old rule. `WitnessPoller`, `LegacyRevocation` and `LegacyRemovals` exist only for this upgrade,
which `LeaseUpgradeScenarioTest` runs under random faults.

## Placement

With `index.auto_expand_replicas`, the master sets `number_of_replicas` to one less than the number of data nodes that are not excluded,
within the given range. It overwrites a count that a client sets. An index that has expanded to every node ignores the zone rule.
Unlike in OpenSearch, a failed node counts until `index.unassigned.node_left.delayed_timeout` has passed, so a restart discards no copy,
and the index is yellow meanwhile. The count never falls below what `index.write.wait_for_active_shards` requires.

On a cluster of at least 80 nodes, and five for each copy of a node, no two nodes share more than one shard. So the 60
copies of a lost node come from 60 sources. Only groups of small shards that have been merged beyond 10 repeat a pair.

A new index goes to the emptiest nodes, at most 10 for each copy set (the square root of the shard
count if that is more). With one replica:

| data nodes | shards | nodes used | nodes in a search |
|---|---|---|---|
| 4 | 20 | 4 | 2 |
| 40 | 10 | 20 | 10, and fewer once its load is measured, unless that is under half of the mean |
| 400 | 100 | 20 | 10, and from 2 to 20 once its load and shard size are measured |

Data nodes report their shard searches for each index, and the size of the searched shards. After a minute
of at least 10 shard searches a second for each node, the master resizes the groups. A node request costs as
much as 5 searches of a 170,000-document shard, or 26 of a very small one, and splitting a group leaves the
request on every part. So the sizes depend on the shards:

| documents in a shard | busiest groups | other groups |
|---|---|---|
| 170,000 | split to 5 shards | stay at 10 |
| 1,000 | stay at 10 | merged up to 50, and split again as the shards grow |

A group may take 0.8 times the mean node's load with one replica, and 1.25 times with more. Groups merge up to 0.64 times that mean. While an index needs more replicas, the groups of the others may
take 0.7 times the load of its groups. The groups of an index whose shards have under half of the mean load keep their initial size, because merging them would move most of the copies for little gain.

Light traffic leaves the sizes as they are. Writes are not measured: for a write-heavy
index, or one whose load is known in advance, set `index.routing.allocation.group_size`.

An added replica forms groups like the existing ones, on nodes that have no copy of the index. With three or more copy sets, a search can mix them and then asks up to a quarter more nodes.

When a node goes offline, its primaries fail over at once. Its copies are rebuilt after
`index.unassigned.node_left.delayed_timeout` (60 s), or at once if the node is forgotten or returns
with an empty disk. An election restarts that delay, and so does the return of the node, unless it fails again within 30 s and has not caught up. The rebuild of a large copy starts earlier by the time that its files take
at `cluster.background.bytes_per_sec`, and by 45 s at most: a copy of 2 GB starts after 43 s, and one of over 5 GB after 15 s. It does not start early
if the node has shut down cleanly, or if the index sets the delay. A lost copy stays in the routing table until its
replacement is in sync. If its node returns before that, the rebuild is cancelled, and the copy catches up.
If the target of a copy of over 16 MiB fails, it is waited for just as long, because it resumes where it stopped.

Shards with the fewest active copies go first, each to the node with the fewest incoming recoveries, and if
possible to one that is no source and is not busy. A node is the source of `node_concurrent_recoveries` (4) at a time, and
the target of as many. A copy of 64 MiB or more counts as two, so that the first large shards are safe early.
A copy that fails is retried, on another node if there is one, after 0.25 s, doubling to 30 s, without
limit.

That scatters a group over many nodes, so each of its copies then moves once more, onto one node. In these cases a group goes to one node directly:

- Its node is drained.
- It has at most 512 MiB.
- So many nodes have failed that each survivor receives at least two such groups anyway, as in the loss of a zone.

That node has no other copy of the index. Without such a node, as in a small cluster, the copies are placed one by one. A group whose shards need different zones is divided.

After an election, or a failure of nodes, that concerns over 1,000 shards, the master first promotes and removes copies, and allocates nothing for 2 s. A new index ends that delay.

When a lost or drained node returns, or a new one is there, exactly its former copies move to it, which restores the former layout. Until then, for up to an hour, the master
gathers, splits and merges groups, but does not even out the nodes. After that hour or an election, it rebalances as usual, and merges scattered copies once it has measured the load.

A node is *cold* for 90 s after its start. It receives copies for at most half of the mean load, and no primaries.

While no rebuild is queued and every shard has a primary, the master evens out the nodes:

| what | until | waits while |
|---|---|---|
| group sizes, and search load | no node that can give away or exchange a group is above both 1.25 times its share and 1.15 times its busiest group | over a tenth of the nodes are cold or overloaded |
| copy counts | they are within 10%, or within one group if groups have been merged beyond 10, where load and groups allow | |
| primaries | no hand-over to another copy would bring two nodes closer to their shares | |

A node is *overloaded* for 30 s after its data loop, its disk or half of its searches were 100 ms late. No move
takes a node above 1.25 times its share of the copies, or above its share plus one such merged group. Nodes that hold very busy groups can hold far fewer. A hand-over copies no
data, and pauses the shard's writes for one change of the cluster state.

Nodes with the same host in their transport address share its cores, so their loads are also balanced as a
sum, down to 1.25 times their share. A new master moves no copy for 10 s, or under traffic until it has measured the loads. Bytes are not balanced until a
watermark is reached.

Drains, rebalancing and hand-overs share one rate for the whole cluster. Rebuilds and moves off a full disk are not paced. The highest rate is one start a second
for every four data nodes, at least 20 and at most 100, and applies while no client sends requests or the upgrade from 0.3.0 is not finalized.

Every 2 s, each node reports how many of its clients' searches and writes took over 100 ms or got a 429. Under traffic, the master begins at an eighth of the highest rate.
Every 4 s it raises the rate by half, or halves it, down to 1%, if the share of slow requests is more than 0.5 percentage points above its baseline. The baseline is the share without moves, or at the lowest rate. A baseline above 1% widens that margin, to at most 2 points.

`relative_node_load` is the load that this index alone puts on each of its nodes, as a multiple of the mean node's load. The recommendation is the lowest count at which that is at most 1.25,
and a node's loss adds at most 0.8. It ends once the index would be on half of the nodes. `load_measured` is false until the master has seen a minute of traffic.

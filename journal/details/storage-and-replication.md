# Details of storage and replication that the manual omits

The manual of 0.4.0 states rules and leaves out their rarest cases and internal constants. This file has those cases, as they were at that release.

## Replication

Each message tells a replica how far all the *other* required copies have synced. With two copies that
includes the operations in the message, so the replica commits them at its own fsync, and a write takes
two fsyncs in series and one round trip. With three or more copies, as during a relocation, it takes a
second round trip. A primary that is the only in-sync copy commits once its
witnesses have fsynced its WAL position, so it too takes two fsyncs and one round trip.

A store receives only committed operations and is never rolled back, so no search sees a write that is
later lost. For the same reason a copy is added to the in-sync set only once it holds every operation that
any replica may have committed.

A response that writes nothing (a conflict, a no-op, a 404) waits in the same way for the operations that
it was decided against, and for a read barrier.

**Retries apply once.** Every copy remembers the request IDs of the last 60 s of operations (at least
256, at most 16,384), across failovers and restarts. Of the operations that it evicts earlier, it keeps only the request IDs (at most 65,536).
An operation also carries the results of the earlier items of its document that wrote nothing, because a retry cannot execute those again.

A coordinator gives each request a *request time*, which its operations store, and each copy keeps the highest time of the operations that it has forgotten, and its WAL checkpoints keep that of the released ones.
A retry is executed only if no operation of its request was evicted, and either its time is above that highest one or its first term began after every forgotten operation. Otherwise the client gets
`unknown_write_outcome_exception`. That rule is safe for any clocks. A node's request times start at its wall clock, advance with its monotonic clock, and rise to any later time in a primary's
response. So a wrong clock can only cause an unknown outcome, until the node's next response. In format version 3, each write instead asks for a commit point first, in an extra round trip.

A copy that has recovered from a store receives the primary's request IDs before its stream starts. Before a hand-over, a primary answers the requests whose operations
have reached half of those limits, and forces the refresh that they wait for. After SIGTERM it waits for them for 2 s at most. A coordinator keeps its call to each
former primary while that node is online, and uses the responses, the latest first, if the new primary cannot verify the retry.

**A retry ends the earlier attempts.** Once a primary has begun a retry, it refuses each earlier attempt of that request,
whether that is still in the network, in a queue or waiting for a mapping change. A node remembers its last 4,096 retries.
In place of an older one, it refuses every call that the same process sent before it, and a coordinator that still waits
for such a call sends it again.

**The shard's clock.** Each operation is stamped with the last stamp of the log that its primary
inherited, plus that primary's monotonic time since. Tombstones age by it.

**Pacing.** Under a steady stream of small writes, a node starts them together every
`cluster.write.max_batch_delay`, and its replicas wait for the same fsync. So the node syncs once in each interval. It stops
doing so within 4 s if the clients turn out to wait for each answer. A request is not paced if it has 8 items for the node,
or 16 KB for a shard. Large ones run as imports.

| copy | indexes committed operations | a search waits for |
|---|---|---|
| searched in the last 30 s | at once, in the `refresh` pool, which bulk requests do not use | at most 128 KB of operations, or about 10 ms. With a longer backlog or an import, writes are acknowledged only as they are indexed. |
| not searched for 30 s | in batches, every 20 ms | The first search waits for the whole backlog, which is longer during a bulk load. |
| of an index with a `refresh_interval` other than `0s` | at that interval, or on request | nothing. It sees the last refresh. |

A search that has waited for 10 to 110 ms moves to another copy. A copy that has restarted answers only
after its primary has committed the log of the earlier terms. A copy that was out of sync is added again
only after it has refreshed the writes that it missed.

| situation | a write waits |
|---|---|
| The copy's node runs and reaches the master, as after a relocation, a lowered replica count, a slow mark or SIGTERM | until that node has applied the removal, which usually takes milliseconds |
| The node was killed, frozen or cut off | until it has restarted or applied the removal, or until 169 ms after half of the masters and half of the lease witnesses have applied its offline mark or the removal |
| The same, and more than half of the lease witnesses have failed at once | until that node returns, is confirmed as stopped or is forgotten, or half of the witnesses are online. Witnesses that are cut off together renew each other's leases, and the master cannot tell them from stopped ones. |
| The master fails during the wait | for a new master, which starts the 169 ms again |

The shard's routing records the removal until it is acknowledged, so a promoted, restarted or relocated primary waits for the same nodes.

A write that reaches its `timeout` gets a 503 `unknown_write_outcome_exception` that names the node. It is stored, and gets and searches of the
remaining copies return it. Those never wait for a removal.

The same wait holds back no-ops, conflicts, 404s, recognized retries, the progress of a job, and refreshes. The writes of an index with a
`refresh_interval` other than `0s` do not wait unless they have `refresh=true` or `wait_for`, because only a refresh makes them visible.
Setting an interval therefore also releases the writes that wait.

A refused connection does not shorten the wait, because a firewall also refuses connections while the node behind it answers searches.

| event | response |
|---|---|
| The primary's node goes offline or restarts | The master promotes an active copy in a new term. It makes the other copies match its log, commits all of it, and serves. |
| A replica blocks a request | The primary asks the master to remove it: at once if its node is offline or has restarted, after 2.8 s of silence, also through relays (only if the master has answered its report of that silence), after 5 s without an fsync, or after 30 s without progress of its store. A shard without writes, gets or refreshes removes nothing. |
| A copy returns | It receives only what it has missed. See Recovery. |
| Every in-sync copy has restarted | The master promotes the longer of two logs, a copy that shut down cleanly, or the only copy once its witnesses have answered. See Restarted copies. |
| A node returns with an old disk | Its copies are not promoted. They catch up from a primary, or wait for the current disk. |
| A node starts with an empty `wal` directory, as on a missing mount | That counts as an old disk. Stop the node, and mount the original directory or copy its `segment-*` files into the new one. The original then counts as old only for the copies that have become in sync in between. The node renames the remaining segments of the new WAL to `replaced-*`, and never reads or deletes them. If the empty start preceded the finalization of format version 4, replace the whole directory instead. |
| The last group of a WAL fails its checksum | The node discards it as a torn write, and records that in `wal/end` before it serves. The space of that file is reserved, so this works on a full disk. If another node knows the group's position, the disk counts as old. If the group is readable at a later start, `accept_data_loss` restores its operations, unless the copy has had a later write or the WAL has released the segment. |
| A node returns with a corrupt WAL or without one of its segments | The affected copies leave the in-sync set, even the last one. The WAL records each release, so a lost segment differs from a released one. |
| A node returns with a store that is missing, or that its WAL does not continue | The copy fails. If no other copy is active, it keeps its WAL entries, and serves again once the current directory is back. Otherwise it is rebuilt. A catch-up, a file copy and a restore end with a WAL record of the commit, so this holds without a later write too. Only a copy that recovers, or that the WAL proves unwritten, gets a new empty store; any other needs `accept-data-loss --empty`. |
| A node cannot read a part of its WAL | It starts if its stores and the rest of the WAL show that no shard needs that part. Otherwise it exits and names the file, because a later read can succeed. A copy of the file with zeros for the unreadable blocks counts as a corrupt WAL. |
| A store is corrupt, or reads of its files fail for 30 s | The copy is dropped, and rebuilt from files. The last copy stays in sync. It serves its other documents if only a record or a value is corrupt; otherwise it is inactive, and is reopened with backoff. |
| A store fails in another way, such as a transient read error or too many open files | The same, but its files are kept. If the copy is assigned to that node again, they catch up. |
| A store refuses a force merge or a flush for lack of space | The request gets a 507. The copy keeps serving. |
| A disk is nearly full | Writes get a 429. See Full disks. |
| Relocation, or SIGTERM | The primary drains its writes and hands over in a new term. |
| No in-sync copy remains | The shard is red. `_cluster/allocation/explain` says what it waits for. `accept_data_loss` promotes one node's files and rebuilds the other copies. It refuses files that are known to be corrupt, unless it is told to start empty. If only the promotion finds the corruption, the shard stays red, and every node keeps its files. |

| files | evidence |
|---|---|
| of an index that the cluster state lacks | The state records the deletion of that index. |
| that are not assigned to the node | All configured copies are active on other nodes, and one of the three conditions below holds. |
| of an assigned copy that differs from the primary, or is corrupt | One of the three conditions below holds. |

1. The primary has the copy's whole log.
2. The primary has it up to the copy's commit point, and the rest was replaced within one
   history. So the rest was never acknowledged. The state records a term that
   lacked the rest, if its primary became the only in-sync copy before it wrote anything.
3. An operator has given up these files with `wulan admin accept-data-loss`.

No files of a shard are deleted or replaced while its primary has a lost document, unless the index is deleted.
Before a corrupt copy deletes its files to be rebuilt, the primary verifies the checksums of all its own.

All other files are kept, together with their part of the WAL, and the node logs why. `_cluster/allocation/explain` lists them,
and `GET /_dangling` lists those of unknown indices. An index that release 0.1.0 deleted while the node was away has no deletion
record, so it is among those; `DELETE /_dangling/{uuid}?accept_data_loss=true` removes it.

A catch-up becomes part of the copy with one commit at its end, so an interrupted one changes nothing. An interrupted file copy
resumes. Its received files are deleted once the copy is in sync or no longer assigned.

Writes continue meanwhile, so a catch-up follows each transfer until the WAL reaches back far enough. Until the copy is in sync,
the primary holds a *retention lease*: it drops no tombstone that the copy still needs, and lets its WAL grow to four times its
length. So there is one file copy at most, and each later step costs only what has changed since the one before.
If a shard is written to faster than that allows, as in an import, its writes slow to half of the rate at which the copy advances,
after a burst of 20,000 operations. A copy that has not advanced for 3 s slows nothing.

No timeout limits the duration of a transfer, or of the commit and the verification before it. The primary ends a transfer whose
target has answered no message for 30 s.

A node is the source of `node_concurrent_recoveries` file copies at most, and the target of as many; the others wait. The target
reserves the missing bytes below the flood-stage watermark. If they do not fit beside its old files, it deletes those first. If
they do not fit at all, the master chooses another node.

Transfers have their own connections and low-priority threads. Files travel in chunks of up to 8 MiB, three at a time. Before a new copy serves,
it loads its segments into the block cache, and repeats the node's recent searches of that index for up to 1 s. It joins the in-sync set only once its
store is within 32 operations or 0.2 s of the primary, so that neither searches nor writes wait for its backlog.

Transfers use the background budget of both nodes; a replay of the WAL uses only that of its sender. For each
byte written to a shard during a catch-up or a replay, two bytes bypass the budget, so that the copy gains on the primary however low
the limit is.

## Full disks

A node is at the *flood stage* while its disk is past `cluster.routing.allocation.disk.watermark.flood_stage` (95%). The operations that
its stores have not yet committed count as used space. Every shard with an in-sync copy on that node then refuses writes with a 429
`cluster_block_exception` that names the node. Writes resume within a second after space is free, without any command.

Searches and gets are unaffected. The node commits its stores and shortens its WAL to two segments. A copy on it that is behind waits
for space before it catches up. With no free byte, a node still restarts and still deletes indices, even if another
program takes each block that is freed. For that, a master keeps twice the size of its Raft log plus 64 KiB allocated, in each of two files, and it stops if
the log outgrows that on a full disk.

On Btrfs, ZFS, bcachefs and APFS, an overwrite or a rename needs free space too. There a node keeps 64 MiB in `reserve/`, frees them in steps of 1 MiB when such a change fails, and
restores them at its next start with enough space. A program that takes each freed block exhausts the reserve after a few restarts, and a snapshot of the
file system keeps its blocks allocated. Only Btrfs has been tested.

| `cluster.write.max_batch_delay` | `10ms` | The pacing interval, at most 100 ms; `0` turns pacing off. |

| resource | bound | beyond it |
|---|---|---|
| unanswered writes on a node's primaries, without the sources of those that only await a refresh or a removal | a fifth of the heap; half of that for one shard | 429 |
| operations not yet in a store | 48 MB a node, or a twelfth of the heap | writes wait |
| unapplied operations on an in-sync replica | 20,000, or about 4 GB of estimated indexing cost | writes wait |
| WAL | 16 segments of 16 MB; up to 64 for a recovery | The oldest is released once its shards are flushed; an uncommitted tail is rewritten, in batches of 1 MB, and its segments are kept in addition to these. The WAL grows while a force merge delays the flush of over 1 MB. |
| time between flushes of a written shard | 3 to 10 minutes, random for each copy | flush |

- Guarantees lists the rollbacks of a disk that cannot be detected. If a copy with
  more data returns later, its files are kept.
- A corrupt WAL block discards, from that copy, the unflushed operations that may depend on it. This
  matters only if the operator then promotes it with `accept_data_loss`.

## The index of a segment

| segment | implementation |
|---|---|
| a segment file | `StoredIndex`, which keeps only the layout on the heap |
| the tail | `TailIndex`, on append-only arrays, which a `DeferredIndex` fills from `AnalyzedDocument`s |
| a segment of release 0.1.0 that is not yet converted | `DecodedLuceneIndex`, which decodes what is searched into softly referenced pages, and reads terms from the file |

Doc IDs are in no particular order, except that nested documents directly precede their top-level
document. No response depends on them: ties compare the column `_seq_no`.

| part | content | stored |
|---|---|---|
| documents | those with a value, encoded as in Postings | always |
| values | the distance from the lowest value, in as few bits as the highest needs | by document if that wastes at most 8 bytes a value; otherwise one after the other |
| starts | where each document's values begin | if a document has several |
| bounds | each block's lowest and highest value, or the box around its points | if there is a value for every 64 documents, except for norms and lengths |
| codes | a 16-bit code for each document that never falls as the value rises, on a linear or logarithmic scale | for numbers that are stored by document and need over 15 bits; for 9 to 15 bits the values are the codes |
| documents by value | the documents in the order of their values, and the value of every 32nd | with codes and for `_seq_no`, from 2,048 documents on |
| runs | the ranges of documents with one keyword | if they have two blocks on average, as in a sort field |

A range filter skips or accepts whole blocks by their bounds, compares the codes of the others, and
reads a value only where its code equals that of a bound. With under two candidates in a block, it reads their values instead. A narrow range, such as one ID, is instead found
among the documents by value, which also serve sorting. A facet counts the bits of each run,
and otherwise compares whole blocks or reads the matches' ordinals. A sparse field takes space only for the documents that have it.

A `knn_vector` field has the set of its documents, a **row** with the components of each vector, and a one-bit **code** of each. A code has the signs of the vector's
rotated difference from the segment's mean, and 16 bytes of correction terms. `VectorRows` and `CodeEncoder` are the reference for the bytes. A segment with under 64 vectors, and a field with under 32 dimensions, has no codes.

A field's dictionary has its terms in order, for prefixes, ranges and patterns, and a hash table, so
that finding a term takes two cache misses and compares the term's bytes. A keyword field's column
uses the same dictionary. An entry holds the term's statistics and up to six pairs of frequency and
length that bound its scores, and its postings too if they fit in 32 bytes.

| documents of a term | encoding |
|---|---|
| consecutive, as for the first sort field | the first and the last |
| at least 2 in a block, on average | a bitmap from the first to the last, with ranks |
| fewer | buckets of about 16, with the low bits of each document |

A term in 256 documents or more can have a **top tier**: a second list of its highest-scoring documents, at most a
sixteenth of them, with separate bounds for the others. A search that has ranked the tier can often skip the rest.

Frequencies follow the documents. Positions are stored apart, so only phrases load them.

A fuzzy term of up to 16 characters, or a word that a suggester corrects, is compared with the dictionary's **signatures**: 5 bits of each of a term's first 14 characters, transposed so that one
operation compares 64 terms. Only the terms whose signatures are within the edit distance are read. The first fuzzy search of a field builds the signatures on the heap, with 9 bytes
for each term, and the garbage collector can discard those of a segment file. The tail finds the terms of a prefix in its signatures too, so it need not sort them.

A scan of the dictionary for a longer fuzzy term or a pattern seeks past each prefix that cannot match. After 32 seeks it uses a table on the heap instead, with 2 bytes
for each term, from which it rejects most terms without reading them. The garbage collector can discard that table.

A segment file builds these on the heap when searches need them. They change no answer.

| table | used by | built | heap |
|---|---|---|---|
| the runs of a keyword whose documents are in few ranges, as those of a later sort key are | its filter, which then skips the other ranges and reads no posting | by the term's first search | under half a byte for each posting |
| the bounds of every 16 blocks | filters by a circle or a box, and a sort by distance or value | by the field's first such search | 1 byte for each block |
| a bitmap of a range that recurs: the lengths or the shard that can still be on a page, or the limit of a range facet | ranking by score, and range facets with up to 16 limits | once the range's searches have read as many blocks as the segment has | 1 bit for each document; at most 64 for a column, which the garbage collector can discard |

2. The keyword, boolean and number fields that searches restrict to one or a few values. They are ranked
   by the share of searches that filter on them, times the share of documents that such a filter
   excludes. A field is left out if it would leave runs of under 128 equal documents.
3. The Z-order of the `geo_point` field that searches most often filter or sort by.

Each copy observes its own searches: the first 64, and then one in 16. When the share of a field has
clearly changed, for example from 0 to 7% or from 100% to 55%, the copy rewrites its segments of 1,024
documents or more in the background. The shortest time between two such changes starts at 5 s and
doubles up to an hour.
Until a copy has been searched, it keeps the order of its largest segment, or else takes that of its index's other copies on the node.
A new index, such as a reindex's destination, takes the order of the node's index whose filters fit its mapping best, and among equals of the most searched one.

## The shared index

| search | runs on the shards' own indexes because |
|---|---|
| It names one of the node's shards, or under a quarter of the members. | That costs less. |
| It names a subset of the members that none of the last three such searches has named. | Selecting the subset's documents costs more than one search. |
| a `rescore` of constant scores or with `top_hits`, `suggest`, `terminate_after`, and a `cross_fields`, `match_phrase_prefix` or `more_like_this` query | They are defined on one shard's hits or terms. |
| a fuzzy term that is not scored, has over 16 characters or a `rewrite`, or is outside the one `match`, `multi_match` or `fuzzy` query that a search requires; under two boosts; with over 256 expansions, or one that two words share | The shared index expands a fuzzy term once, and selects each shard's terms and frequency from that. In these cases Lucene's rewrite of each shard's query could round a score differently, or has to find the terms. |
| `dfs_query_then_fetch`, a confined credential, a nested sort, and a clause that Lucene scores with term statistics, such as a phrase with slop | They need one shard's Lucene reader. |
| a query, sort or aggregation on `_id`, `_seq_no` or `_version`, and the sorts `_doc` and `_shard_doc` | The shared index omits those fields. `_id` as a further sort key uses the shared index. |
| a `knn` query, or a script that reads a vector | The shared index omits vectors, which would double their memory. |
| a scroll or a point in time | It would keep the files of all members. |

A search takes the readers of all its shards from one snapshot of the shared index, and visits each shard's store only every 250 ms.
On an idle node, an expensive search with aggregations or an exact total is split among threads by ranges of documents. Any other search of the shared index runs on one thread.

| event | reaction |
|---|---|
| An index gets a few searches a second that name several of the node's shards, and each of those shards gets over two searches for each write of a listing. | The node imports the searched shards, as many at a time as fit in one segment, within the background budget. Each batch is served as soon as it is written. |
| A copy arrives. | It is imported after a search has named it. Up to 262,144 documents are imported at once, without waiting for a large merge or import of the node. |
| A copy closes or catches up, has an incomplete document, has a 64th of the heap in writes that no refresh has published, or gets a document whose indexing can take a sixteenth of the heap. | It stops being a member at once. Its documents are kept for its return for 10 minutes, or until its store is deleted. |
| Writes have cost more than a new build would, as in a bulk load. | The shared index is dropped. |
| A file cannot be written or read, the disk has little room, or the flushes fall behind the writes. | The shared index is dropped. |

A dropped index or a former member is tried again after 10 s. That delay doubles with each repetition, up to 43 minutes.
A shared index has at most 256 members. A shard is no member if it has a segment of release 0.1.0, or if it alone exceeds the size of a segment.

The files in `shards/shared` outlast the process. They are never synced, and record neither deletions nor a commit, so the node trusts no document in them until it has found the same one in the shard.
Two documents are the same if they have the same `_seq_no`, `_primary_term` and **stamp**, which is a random number of the tail that has indexed the document.

| step | what the node does |
|---|---|
| The node starts. | It opens the files, and loads them into the block cache. It deletes a file that is incomplete, fails a checksum or has another version. |
| A copy has opened and replayed its log, or a search names it. | It compares the copy's live documents with those in the files. It deletes the documents that the copy lacks, and imports those that the files lack. Then the copy is a member. |

A copy that reopens or catches up while the node runs returns in the same way. So a kill, a power loss, files of an earlier time and a replaced copy only change how much is imported.
The documents that a restart replays from the log get new stamps, and are imported again. The directory can be deleted while the node is stopped. Availability has the times for 150 copies.
Until an upgrade from 0.3.0 is finalized, a node deletes it when it stops.

A store parses and analyzes a write once, and adds it to its own tail. At the refresh it adds the same terms to the shared tail, and deletes the previous version there.
A shared document has its shard's number and its `_seq_no` as one **key**, which breaks ties and finds the document in its shard when it is fetched.

The shared tail is flushed at 4,096 documents or 16 MiB, and at 256 documents after 2 s without a write. Each segment is over three times the size of all smaller ones together, unless their merge would be too large, and is at most a quarter deleted.
Segments are ordered for the searches that they serve. Deleted documents are bits, of which a refresh copies none: consecutive snapshots share one copy, and list the few later deletions.

A member's merge policy counts only the searches of its own index. Without those, its segments are merged as for few searches, or as in a bulk load until it is imported. They are not reordered, and their indexes are not loaded into the block cache.

Each segment keeps live document frequencies and the total lengths of its fields, by shard. Score bounds hold for all shards.

| term | its document frequencies |
|---|---|
| in a text field, and in between a 1,024th and a 20th of the documents of a segment of 32,768 or more | They are counted when the file is opened. The segment also keeps up to 16 such terms for each document on average, so a deletion corrects all their counts at once. |
| any other | The first search that needs them counts them. A later search corrects them for the documents that were deleted since, or counts again if that costs less. |


## Storage

| commit | flushes, fsyncs, and renames a commit file into place, which deletes the replaced files | when the log needs trimming, a value file has grown by 24 MiB, or replaced files exceed 5% of the store and 2 MiB, before a file copy, on `_flush`, and after a merge on a shard with no uncommitted write |

The tail **inverts** analyzed documents, which adds them to its postings and columns, in batches of 256 documents or 256 KiB. A search or a flush that needs the tail earlier
inverts the rest itself, in at most a few milliseconds. If those are under 8 documents, the next 256 are inverted as they are applied. So a shard that a shared index
serves inverts in batches, and a shard whose own index is searched often inverts at once. A snapshot also creates its bit set of live documents only when it is first read.

A source is split into a **head** and its **large values**, and joining them restores every byte. A large value is a
string or an array of at least 1 KiB that is not inside an array, or an object of at least 4 KiB that has no such
member. If that leaves a head of over 16 KiB, both limits are 384 bytes. In the head, an empty string, array or object stands in its place.

| part | stored in | compressed with |
|---|---|---|
| head, ID, routing and versions: the **record** | the segment | Zstandard, each head by itself, with a dictionary that is trained on the heads of a shard and shared by the index's shards on that node. A new dictionary replaces it only if that saves 3%. Segments with under 64 KiB of heads are not compressed |
| large value | a value file | Zstandard level 1, each value by itself |

Zstandard is a native library. A data node extracts and loads it when it starts, from the first of `java.io.tmpdir`, its
data directory and `/dev/shm` that is writable and not mounted `noexec`. If none is, the node does not start.

| request | reads |
|---|---|
| get or hit with a `_source` filter; hit with `fields`, `stored_fields` or `highlight` | the head, and the large values that it returns or highlights |
| get or hit with the whole source | the head and all large values |
| update | the head, and the large values that it changes or returns, or that are indexed |
| opening a store, a merge, or a lookup without the source | no large value |

The large values that one write has stored are adjacent, and take one read.

**An update costs what it changes.** The primary logs and replicates a **patch**: the new head, the changed large
values, and the length and SHA-256 of each one that the previous version has too. The same holds when a feed sends
the whole listing again, after the primary has read and verified its stored values. A patch names no file, so each copy applies it to its own files. A write that follows an
unapplied write of the whole document, or a document in a segment of release 0.1.0, is logged whole. An update also logs and stores
the large values that it returns, so that a retry can return them; a `_source` filter that excludes them avoids that.

**Garbage collection.** A value is garbage once no live record refers to it. When garbage is a quarter of the store,
the files with the most of it are rewritten until it is 23%. References do not change, so no segment is rewritten. A
value file has a thirty-second of the shard's values, from 8 to 256 MiB. `_forcemerge` also collects every file that
is over 5% garbage. A collection releases its inputs after each new file, and the next commit deletes them, so it needs free space for about a
tenth of the store. Merges and collections run within the background budget.

- The documents of a segment are in the order that serves its searches. Ties compare `_seq_no`, so they sort the
  same on every copy.
- Term statistics are exact for each snapshot, and count only its live documents. A term that only deleted documents have is no
  candidate for a fuzzy or prefix expansion. A segment keeps its last 256 to 512 deletions, and the live count of each frequent term that
  a search has scored, in at most a byte for each document. The next search of that term tests only the documents that were deleted since, or counts again if that costs less.
- The average length of a field needs the exact length of each deleted document, which a segment stores from format version 4 on.
  In an earlier segment file with deletions, the first search that scores a field reads all postings of that field once, and cannot be
  cancelled meanwhile, unless the norms are exact, as they are up to 40 tokens. Until the upgrade is finalized, a merge does that for its output in advance.
- A delete leaves a tombstone, which is a record without an indexed document: it affects no search,
  count or score. Merges keep it for at least `index.gc_deletes` (7 days), measured against the
  shard's elapsed time in the last applied operation. It travels with the files in a recovery.
- If indexing a committed document throws, the copy logs an error and keeps the document without indexed fields. It can
  still be read, updated and deleted by its ID, but it is incomplete.

A copy chooses its policy by its searches and writes of the last few seconds. A search that the shared index serves does not count.

| copy | policy |
|---|---|
| over 8 searches for each write | each segment is over five times the size of all newer ones together, and at most 15% deleted |
| 2 to 8 searches for each write, or not written for 2 s | over twice the size, and at most a third deleted |
| fewer searches, but one in the last 10 s | over the size of all newer ones, and at most half deleted |
| only written, as in a bulk load | about eight segments of one size are merged at a time |

An automatic merge produces at most 1,048,576 documents or 5 GiB; `_forcemerge` has no limit. A merge
needs free disk space of 1.25 times its live input. A merge, garbage collection, flush or commit that has too little
space, or cannot write, is refused and retried, and the copy keeps serving. Large values that the disk has no room
for stay on the heap, as a part of the tail, so a copy can replay its log and serve on a full disk. A failed fsync, or a tail
that must be flushed and cannot be, closes the store, which then opens again at its last commit.

| field lengths, on the heap | the exact lengths of scored fields in segment files from before format version 4 | for each document and field, nothing with exact norms, and otherwise up to 2 bytes below 65,536 tokens |
While the cache is under three quarters full, the segments of a shard that is searched are loaded whole, into huge pages where Linux has them.
A restarted or new copy does that before it serves, if it has an order for searches; any other store reads almost nothing when it opens. Otherwise a block is read when it is
first needed. A full cache evicts records first, and then the segments that were not read recently. Their memory is freed
when the last search, write or merge that has read it ends. No read waits for that, so the cache can exceed its size by what those hold;
a merge holds at most the indexes of its segments. With a cache of a sixth of its 200 MB of segments, one node on a busy machine served 219 to 294 keyword searches/s, and
310 to 834 with all of them cached.

| condition | action |
|---|---|
| a tail has over 2,048 documents and its shard is searched (8,192 with under 2 searches for each write), or it has over 32 MiB | flushed in the background |
| a tail has 256 documents and no write for 2 s | flushed in the background |
| all tails exceed the budget | the largest is flushed in the background |
| all tails exceed twice the budget | a writer with a larger than average share flushes before it continues |
| flushed tails that old snapshots still use exceed half the budget | a new scroll or point in time gets a private file instead of the tail |

Flushes, merges, scans and catch-ups process heads of 1 MiB or more one at a time on a node.

Tails and field lengths count toward `node.max_reserved_memory`, together with the memory of requests. Each segment and
value file is one open file: up to about 210 for a copy of 25 GB.

Each shard has a directory `INDEX_UUID-NUMBER`. Every file has a format version. A segment or value file ends with a
table of the CRC32C of each of its 64 KiB blocks, and so does each committed prefix of a value file that still grows.
A store with a later format version is refused, and is not treated as corrupt. `store.size` counts every file in `index/`.

| path | content |
|---|---|
| `index/commit-N` | the applied `_seq_no`, replication's metadata, the segments and their live documents, the committed length of each value file, and the highest `_seq_no` of a dropped tombstone |
| `index/mirror-N` | a copy of the commit file, which is read if that is corrupt or unreadable. It is not synced, and opening the store writes it again if it is missing or corrupt |
| `index/segment-ID` | the index, the records in `_seq_no` order, a hash table of IDs, the dictionary, at most 128 KiB of XOR parity for each of the last two, and two copies of the table of contents. In a file of over 256 KiB, 4 KiB of padding keep data and its redundancy in different sectors |
| `index/values-ID` | large values. Committed bytes are never overwritten. Each start of a store truncates what was not committed, unless a scroll still reads it, and begins a new file |
| `incoming/` | files of a recovery, which resumes from them after a restart |
| `staging/`, `installed/` | a received commit; the rename from the first to the second replaces the store atomically |

| data | its CRC32C is verified |
|---|---|
| block of an index, ID table or dictionary | when it enters the block cache |
| record, large value | on every read |
| commit file, by one CRC-32 | when the store opens or sends it |
| block of a whole file | when a recovery sends, receives or reuses it; and by a background pass over the node's committed files at the scrubber's rate, with 10 minutes between passes. A restart resumes at the interrupted file, from `scrub-position` in the shard's directory |

| corrupt data of the last copy | outcome |
|---|---|
| an index | The store reopens and indexes the segment's records again. |
| the commit file, a file's header, one copy of its table of contents, a deleted record, or garbage | The file is written again. |
| one block, or two adjacent blocks, of an ID table, a dictionary or a value file's table of offsets | Reads restore them from the parity, and the file is written again for the next file copy. Files that an earlier release wrote have no parity and one table of contents. |
| more of an ID table or a dictionary, or any of it in a segment of release 0.2.0 | The table is computed from the index and the record headers, and the dictionary is read from another segment that has it. The file is written again for the next file copy. |
| a live record or large value | Requests that read it fail, and the rest of the shard is served. The next file copy records it as lost. The error names its ID. If the record's header is corrupt too, the error names only its offset, and an overwrite continues from the versions and the routing in the index. For a document that an earlier release indexed, `_version` then also counts as the last external version. |
| a tombstone | Requests that need it fail until it expires. |
| the record that a logged operation replaces | A whole write or a delete is replayed. A patch is replayed only if the shard has no other in-sync copy, online or not. The store then finds the large values that the patch omits by their digests, for which it can read all its value files. A value that it does not find counts as corrupt, also after a restart. |
| an indexed large value that a logged patch keeps | The patch is replayed, and the document is incomplete. |
| an ID table or a dictionary that cannot be restored, such as the table of a segment of release 0.1.0; both copies of a table of contents, both the commit file of a closed store and its mirror, or both an index and a live record | The shard is red, and its files are kept. The promises assume that this does not happen. |

When a shard's only in-sync copy starts a file copy, it copies each damaged file into a new one that lists its corrupt records and values as
**lost**, and logs their IDs as errors. The corrupt bytes are kept. Nodes without files of the shard then receive replicas.

- No file copy replaces the files of a stale replica, because they can have an intact version of it. A replica that needs one stays initializing, and its node logs the document's ID.
- No node deletes its unassigned or corrupt files of the shard, so a drain waits. That also holds while the primary has a corrupt or unreadable document that is not yet recorded as lost.
- Health is yellow, and names the shard. Each copy logs the ID when it opens, and counts the document in the metric `wulan_lost_documents`.
If two copies have different corrupt documents, both keep their files. First restart the failed replica's node, so that it opens them again. The next steps require that it can catch up:

- If the replica stayed initializing, it becomes the primary. Get the former primary's corrupt documents and write them again.
  Then restart the other node, and do the same for the remaining ones.
- If another node has received the replica, the primary's corrupt documents are lost. Raise `number_of_replicas` until the restarted node has a replica.
  Search for each lost ID with `preference=_only_nodes:NAME`, and write that document again. Then restore `number_of_replicas`.
  A read of that node's own corrupt document fails its copy, which then needs another restart.

A shard's only in-sync copy records a corrupt tombstone as lost at a file copy, a snapshot or a `_forcemerge`. Its versions are unknown, and it counts as being
as old as the next intact record. Lowering `index.gc_deletes` expires it sooner, together with the other tombstones of that age.

| request | outcome |
|---|---|
| a write of its ID | It gets a 500 until the tombstone has expired. |
| a get of its ID | It gets a 500 until the ID is written or the tombstone is dropped. |
| a reindex | It fails until the tombstone is dropped. |
| `_forcemerge?max_num_segments=1` | It drops the tombstone if the shard has had a write since the expiry. Before that, it is refused if two segments have lost tombstones. |

A failed read changes no file, because a later one can succeed. The store remembers the range, and reads it again every 2 s
and when it reopens. A file that cannot be opened, as at the open-file limit, is only verified later.

| copy | outcome of a failed read |
|---|---|
| another copy is active | The copy fails and keeps its files, and the request is retried on the other copy. It catches up once the range is readable. If reads keep it from opening for 30 s, it is rebuilt from files like a corrupt copy. |
| the last copy; a record or large value | The request gets a 500, and the rest of the shard is served. If the range is still unreadable at a file copy, its file is rewritten, which succeeds once no live document is in that range. |
| the last copy; an index | The store reopens. If the range is still unreadable, it indexes the segment's records again. |
| the last copy; an ID table, a dictionary, a table of contents or the commit file | The store uses the parity, the other table of contents or the mirror. |
| the last copy; those together with their redundancy, or what a logged patch needs | The shard is red, and the store is reopened with backoff until the read succeeds. |

A copy that is behind the log receives from the store the latest version or the tombstone of each document that has
changed, without the large values that it already has. It receives files instead if a tombstone that it lacks has been dropped,
or if it lacks over 32 MiB, or a sixteenth of the primary's heap, of one document.

A file copy reads and writes with direct I/O, so it evicts nothing from the page cache. Only received segments are cached,
while over a tenth of memory is free. On a file system without direct I/O, everything goes through the cache. Both nodes verify
each chunk against the file's block checksums, and an interrupted copy resumes after the last intact block. Each received
chunk is synced, and so is every 8 MiB of a large merge, so that they do not delay the log's fsync in one burst. The data
directory must support hard links.

A node serves the segments of release 0.1.0 as they are, and converts them in the background, one segment of the node and
one copy of a shard at a time; the node of the shard's primary grants a lease for that. It needs free disk space of 1.25 times the largest segment, and waits while it has less. A conversion needs
the heap of a merge. A segment for which that is over a quarter of the heap is served unconverted, with a warning in the log. Opening such a segment
verifies its Lucene files and tables, and converting it verifies each record. A power loss repeats only the conversions
since the last commit. Converted and unconverted copies of a shard replicate and recover from each other.

- Every copy parses and indexes each write itself, so a bulk load takes about 75 to 85 µs of CPU time for each listing and copy.
- Every update indexes the whole document again, also one that changes only a price. It reads the indexed large values for that, also
  when a restart replays the log. An overlay on the columns cost the searches more than it saved.
- A change inside a large array or object writes all of that value.
- A write by query reads the whole source of each document that has changed since its search.
- Top-level members of under 384 bytes stay in the head, however many there are, and each update logs them.
- The tail stores no offsets, payloads or term vectors.

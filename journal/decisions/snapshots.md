# Snapshots

## Problem

Release 0.1.0 had no backup. A shard has 25 GB, of which about 2% are the index and the heads, and the rest large values. An
hourly snapshot must upload about what has changed, also after a merge, a garbage collection or a failover, and several
clusters must be able to share a repository.

## What a shard's snapshot consists of

| option | outcome |
|---|---|
| The files of a commit, reused by name, as OpenSearch does | Rejected without building it. Each copy writes its own value files, so every failover and every rebalanced primary would upload the whole shard, and the garbage collection rewrites files whose values have not changed. |
| One commit, then a chain of operations from `OperationReader` | Rejected without building it. It needs the least code and uploads the least, but the chain must be restarted with a whole upload at some time, deleting an old snapshot frees nothing, and a restore indexes every operation again. |
| Segment files by name, and values by digest, in packs | Chosen. Records already have each value's digest for patches. A restore writes compacted value files, whose table maps the IDs in the segments to offsets, so no segment is rewritten. |

A pack stays while one of its values is live, so a long chain accumulates garbage. Each snapshot therefore uploads the live values
of the emptiest packs again, up to 0.4 times its changed bytes. In `SharedRepositoryTest`, 60 snapshots that each change a random
tenth of the values leave less than twice the live bytes. After a forced merge and a failover, with a tenth of the values and all
prices changed, the second snapshot is under 15% of the first (`SnapshotApiTest`).

The list of values is on the heap during an upload, at about 160 bytes a value (estimated from the object sizes). A shard with more values than a tenth of
the heap holds fails with a clear message. The alternative, running out of memory, would repeat after each restart, because a snapshot resumes.

## The repository

The rules are those of the bounded model: register, upload under new names, commit only while registered, and delete only what the
root has dropped. The model's root lists every blob. At 12,000 shards of 1,600 blobs that cannot be one object, so the root lists
snapshots, and a snapshot that was registered before another was dropped keeps that one alive until it ends.

A sweep that reads every manifest of every snapshot would need 360,000 requests for 30 snapshots. A snapshot refers only to its own
blobs and to its parent's references, so the sweep reads only the manifests of live snapshots whose parent is gone: one for each shard
under an oldest-first retention.

A conditional write on a file system:

| option | outcome |
|---|---|
| Create `root-N` exclusively | A paused writer can create `root-5` again after it has been deleted, and believe that it has won. Never deleting the files makes each listing longer for ever. |
| A file lock around a rename | On NFS a paused client loses its lock without noticing. |
| Rename a token file from the old tag to the new one | Chosen. It fails if another writer has renamed it, and tags are never reused. |

SeaweedFS 4.16 was reported to let concurrent conditional writes all succeed. Version 4.18 lost none of 90 contended increments
(`BlobStoreTest`), and passes the race at registration. Its contended writes are slow: eight rounds of six writers made a registration take 13 to 18 s, so the
race now has four rounds of four. On the data below, with that server on the same machine, a snapshot took 6.0, 3.4 and 3.8 s, and a
restore 2.0, 2.0 and 1.8 s.

The first S3 request to the packaged server stopped the node, although every test passed. A test client's dependencies had given one
of the SDK's libraries the test scope, so it was on the tests' class path but not in the package. `bin/test-s3` now also runs the package.

## Restore

Only the first copy downloads, and the replica is then copied from it. Downloading on every copy would double the traffic from the
repository, and would add a state in which a copy still restores while the shard already has a primary.

A restored shard's term starts a million above the snapshot's. With the next term instead, a compare-and-set token that the
source issued after the snapshot could match a different write. A random increment is added, because two restores of one snapshot
otherwise issue equal tokens.

A review found two more faults. A deletion checked only its own node's state for a running restore, so one that raced a restore onto a
closed index left neither the index nor the snapshot; the master now orders the two. And equal values share their bytes in a pack, so one
short read could restore over 2 GiB, whose count overflowed and stopped the node; a step is now bounded by the values' lengths.

The first version of retention deleted at most two snapshots by age in each cleanup, against a clock that jumps ahead. The simulator
deleted four, because a cleanup can run twice for one snapshot. Ages now count up to the second latest snapshot, so one wrong
reading deletes none.

The worst fault appeared only in a benchmark under writes. An export opens the value files of its commit a second time, and a later
change made opening a value file truncate its uncommitted end, to free a full disk. So a snapshot cut values off the live file, and after a
failover it did the same to the other copy. No test had written a value between a commit and its export.
Only the opening of a store truncates now, and `LargeValueTest` exports a store that has uncommitted values.

## Measured

One master and two data nodes of each system, with 1 GB of heap, on a shared and busy 32-core virtual machine. 8,000 listings of
150 KB in 4 shards with one replica (`wulan bench --profile large --phase load`), and an `fs` repository on the same disk. The data was in
the page cache. Three alternating runs, in seconds:

| | stored | snapshot | restore, until the primaries serve | until green |
|---|---|---|---|---|
| Wulan Search, default settings | 576 MB | 1.8, 1.5, 1.5 | 1.3, 0.9, 1.0 | 3.2, 1.9, 2.2 |
| OpenSearch 3.5, default settings | 826 MB | 11.0, 10.9, 10.9 | 18.4, 18.4, 18.5 | 32.1, 31.7, 31.7 |
| OpenSearch 3.5 without its throttles | 827 MB | 0.6, 0.7, 0.8 | 1.0, 1.1, 1.2 | 2.7, 3.0, 2.8 |

So the lead with default settings, 7 and 18 times, is that of an adaptive throttle over a fixed one of 40 MB/s on an idle cluster.
Without its throttles, OpenSearch takes a snapshot twice as fast, although it writes more.

Under 450 operations/s on 12 cores, with a build running beside them, three pairs of 15 s alternated. A whole snapshot took 2.5 to 3.4 s
of the second run of each pair:

| p99 in ms | without a snapshot | with one |
|---|---|---|
| search | 11.5, 14.3, 11.1 | 11.7, 11.3, 21.1 |
| write | 25.9, 26.6, 25.9 | 29.7, 27.0, 48.9 |

Two pairs are within the target of 1.1 times for searches, and one is not. A snapshot that lasts for a whole run has not been measured. Two
possible causes are untested: the throttle admits a blob of 16 MiB at a time, and a repository on the same disk syncs those blobs beside the WAL.

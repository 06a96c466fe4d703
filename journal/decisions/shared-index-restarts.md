# A shared index that survives a restart

## Problem

A node deleted its shared indexes when it started, and ran at the speed of release 0.3.0 until it had built them again. That took 3 to 8 minutes for 50 copies.
For 150 copies it took about 14 minutes on a busy machine, although three quarters of the processors were allowed for most of that time. A copy that only reopened or caught up was imported again in full.

## Options

| option | verdict |
|---|---|
| A faster build | An import copies every posting. Even at 5 µs a listing, 25 million take two minutes of a core, beside a cold node's first traffic. |
| A manifest with the deletions and each shard's `_seq_no`, synced with the shards' commits | Not built. It adds an fsync and an order between two commits, and a shard restarts at its own commit, which the manifest is ahead of or behind. |
| Record the names of the shards' files | Not built. Shards merge all the time, so the names change while the documents do not. |
| Compare `_seq_no` and `_primary_term` | It needs no new column, but assumes that every build indexes an operation in the same way, and that no restore or copied directory reuses a term. |
| Compare a checksum of the source | Replayed documents would match too, but a changed analyzer would go unnoticed. |
| **Compare `_seq_no`, `_primary_term` and a random stamp of the indexing tail; store nothing else** | Chosen. It costs 3 bytes a document in the shard and in the shared index. |

With the comparison, the files need no manifest, no deletions and no fsync: any set of files that were once complete is valid, including the inputs of a merge beside its output.
`SharedIndexRestartTest` puts random earlier files back. It fails without the stamp, without the deletion of operations that the shard has lost, and if files are merged before their comparison.

The same mechanism replaced the purge of a shard that leaves. Its documents stay as a dormant member, and a first import is a comparison with no documents.

## What I got wrong

- I wanted to compare a shard when its store opens. But it then has its last commit, whose older versions a shared merge can have dropped, and importing one document reads all postings of its segment.
  So the comparison waits until the shard has replayed the operations that the files have.
- I wanted to flush the shared tail at a stop. A stopping node does not commit its shards, so those documents are replayed with new stamps anyway.
- Deleting a key in whichever segment has it was wrong during an import: it could hit a stale document, and leave the imported one live. All deletions of an importing member are now deferred.

## A node with 150 copies

[Another entry](../measurements/availability-before-0.4.0-was-frozen.md#a-full-node) has the runs. In the first one, on a saturated machine, the copies served 39 s after the node was ready. Two changes brought that to 4 to 7 s, together with a quieter machine; they were not measured apart:

- The files open during the warm-up instead of after it.
- A restored file serves before its terms are tracked, which takes 0.15 s for a million listings.

Loading the members' records into the block cache took 0.6 cores for the first 35 s of traffic. It is now within the background budget, which lowered it to about 0.4 while searches were slow.

The 15 s are missed because of the warm-up. What follows it takes 4 to 5 s, mostly for opening 150 stores and replaying the log. The first searches are still slow, because the warm-up's segments are small and its queries are not the site's.
The next thing to try is to keep a sample of the node's searches in a file, and to run it on the restored index in place of part of the warm-up.

## Disk space

The shared files of 25.5 million listings take 4.0 GB beside 12 GB of shards, 158 bytes a listing. They are a second copy of the index, so they add a third to listings of 550 bytes, and 0.2% to those of 150 KB.
Dropping the shards' own indexes would make the shared files durable data, which [the design](shared-index.md#shared-files-or-a-derived-index) rejects. Omitting positions would send every phrase to the shards. Neither was built.

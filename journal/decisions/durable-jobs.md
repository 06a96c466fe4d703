# Jobs that resume and write each document once

## Problem

In 0.1.0 a reindex or a write by query was a scroll in the memory of the node that received it. A graceful restart of any data
node failed it, and a restart of its own node lost the outcome. Every document passed through that one node, 1,000 at a time
whatever their size. Running it again is no remedy once a job changes documents, as a script will.

## Where the position is kept

| option | verdict |
|---|---|
| A checkpoint in the cluster state | Rejected. The writes between the checkpoint and a crash are applied twice, and 12,000 shards would keep the masters busy. |
| The table of request IDs | Rejected: it reaches back 60 s. |
| A cursor in each log entry, and a table of cursors in each commit | Correct, and the first plan. The log, its replay, the commit, the catch-up, the file copy and snapshots would each have had to carry it. |
| A tombstone with the empty ID, written after its batch | Everything already carries a tombstone. But a failover keeps any prefix of a log's tail, so the operations can survive without it. |
| That tombstone, written **before** its batch, with the list of the batch's steps | Chosen. A batch is contiguous in one term, so the term history says how many of its operations survived. |

One record holds all cursors of a shard, and each write prunes those of ended jobs, so nothing has to clean up. Its cost is its
size: about 60 bytes for each stream that writes to the shard, and the IDs of one part. A job over thousands of source shards into
one index would pay for that in every batch; one record for each stream would fix it, and needs a reserved range of IDs.

Each cursor also has the position up to which *all* shards have answered. A new owner resumes from the highest of those, so the
cluster state holds no progress at all: a job costs two state versions, whatever its size.

## Order

The order of sequence numbers needs no sorting, but after a restart an edited document is above the cursor whether or not the job
has written it. So matches are written in the order of their IDs. A node sorts at most 200,000 IDs at a time, and a shard with more
matches is divided by the hash of the ID. A live reindex does use sequence numbers, because it needs every edit again.

`sort` with `max_docs` conflicts with that order. The planner counts how many of the first matches each shard has, and each shard
then takes that many. Without `max_docs`, `sort` no longer has an effect.

## Who does the work

Workers that run on their own on each primary need no owner, but `max_docs`, the throttle and the swap need one decision for all
shards. A single node that reads and writes everything is limited by its network: an index has 2.5 TB. So an owner schedules, and
the nodes of the source primaries move the data.

## Speed

1 million listings in 4 shards, one node on 8 cores of a busy shared machine, one run each:

| change | reindex | update by query | delete by query |
|---|---|---|---|
| 4 streams a node, the parts of one shard next to each other | 23.2 s | 30.1 s | 7.7 s |
| 8 streams a node, of different shards | 13.0 s | 16.2 s | 4.1 s |

The first row used 2.6 of 8 cores. I suspected the window that paces imports, but the four running streams belonged to two shards,
and a shard indexes on one thread. The two changes were not timed apart. Reading and listing are now under a tenth of the CPU time;
flushes and merges are half. A job's own searches make the store treat a shard as searched, which merges more eagerly. Exempting them
has not been tried.

## What the tests can see

The simulator runs jobs in a quarter of its seeds. With the cursor check removed, 21 of 400 seeds fail. Its first failures were
faults of its own in-memory searcher, which had no sort values.

It missed one defect, which I found by rereading. If a new primary's first batch had a client's write before the job's, the term
history did not show the new term yet, and the client's operation counted as one of the old job batch. `JobResumptionTest` covers that.

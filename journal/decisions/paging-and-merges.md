# Paging by score after the last write

## Problem

Twenty pages of 20 hits, sorted by score, repeated up to 49 hits in the seconds after the last write. OpenSearch repeated at
most 1.

## Cause

We loaded 6,000 listings, optionally replaced 3,000, refreshed, and read a page every 170 ms. Without replacements, the top score
never changed. With them it changed exactly once in each of 12 runs of 0.1.0, with 1 or 3 shards and with or without a replica,
and in none of OpenSearch's. Term statistics count deleted documents until a flush or merge drops them, and the store started one
at the first search and another 2 s after the last write. OpenSearch merges only as a result of writes.

## Options

| option | verdict |
|---|---|
| Statistics of the live documents only | Scores would be equal on all copies and across merges. But each search must then count the deleted documents in each term's postings, and each document needs its exact length. Not built. |
| Keep the replaced segments for their statistics until the next write | Two dictionary lookups for each term, and files that an unwritten shard never frees. |
| **Only a write starts work that drops deleted documents** | Chosen. A shard without deletions, such as one after a bulk load, is compacted as before. A shard with deletions is also compacted once it has been unused for a minute. |

The cost is that a shard that is searched but never written again keeps the segments that its last write left.

## Copies

That fix was not enough. A second reviewer rewrote 400 listings several times on 3 shards with a replica, rebuilt the replicas
twice, and sent each page through a random node. Copies drop their deleted documents at different times, each page chose its
copies anew, and deferring the compaction now kept them from converging.

| build | repeated hits of 400, in ten rounds |
|---|---|
| 0.1.0 | 13, 3, 28, 0, 18, 26, 0, 17, 12, 27 |
| OpenSearch 3.5 | 0, 0, 0, 0, 0, 55, 66, 51, 51, 46 |
| deferred compaction alone | 0, 0, 36, 97, 62, 80, 57, 36, 51, 54 |
| and copies chosen by a hash of the query | 0, 0, 10, 0, 0, 0, 0, 0, 0, 0 |

A search that is sorted by score gives up its preference for the local node, and falls back to the choice by load once a
candidate is congested. We did not find the cause of the 10; a merge that the last write had started, or congestion on the busy
machine, would explain it. Statistics of the live documents only would remove both causes, and both workarounds.

Those statistics [were built later](../bugs/search/live-statistics.md), and replaced the deferred compaction.

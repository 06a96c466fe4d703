# Deciding a write by query on the primary

## Problem

A write by query wrote each hit of a search, conditional on its sequence number. One corrupt block of a
replica's doc values made it delete 1,023 live listings. And any edit after the snapshot, such as a view
count, was a conflict that left a matching listing in place.

## Options

| option | verdict |
|---|---|
| Search again after a conflict | Rejected: a frequently edited listing never settles, and the index is still trusted. |
| Evaluate the query on the primary's index | Rejected: it needs a refresh inside the write path, and trusts that index. |
| Evaluate it on the current source, in an index of that one document | Chosen. |

The first version built that index with Lucene's `IndexWriter`. It failed on nested queries, which
expect the store's own segments. The store's in-memory tail index needs no codec, and is what a search
of a new document uses anyway.

Indexing the source with the current mapping was a second wrong guess, found by reasoning: the usual
`_update_by_query` for documents that lack a new multi-field would match none of them. The source is
indexed with the mapping version of its last write.

`more_like_this` and `min_score` depend on statistics that one document lacks, so they keep the
condition on the sequence number.

## Cost

One node with a 1 GB heap, one shard, a term query that matches every document, three runs each. The
32-core machine was shared and had a load average of 38, so the figures are rough.

| `_delete_by_query` of | before | after |
|---|---|---|
| 50,000 documents of 1 KB | 0.5 to 0.8 s | 3.1 to 4.9 s |
| 1,000 documents of 100 KB | at most 0.3 s | 3.6 to 4.6 s |

Every field is analyzed, although the query reads one. Indexing only the fields that a query opens would
remove most of that, and has not been tried. The primary evaluates at most about 1 MB of sources between
other requests of the shard.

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
| Evaluate it on every candidate's current source, in an index of that one document | Built first (commit f7e7d4c). It trusts no index, but is several times slower; see below. |
| Do so only if the document has changed since the search | Chosen, once the store verified the checksum of every block that a search reads. |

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
32-core machine was shared and had a load average of 35 to 40, so the figures are rough. The last
column also has the new store.

| `_delete_by_query` of | release 0.1.0 | every candidate evaluated | changed candidates only |
|---|---|---|---|
| 50,000 documents of 1 KB | 0.5 to 0.8 s | 3.1 to 4.9 s | 0.9 to 1.6 s |
| 1,000 documents of 100 KB | at most 0.3 s | 3.6 to 4.6 s | at most 0.3 s |

An evaluation analyzes every field, although the query reads one. Indexing only the fields that a query
opens has not been tried. The primary evaluates at most about 1 MB of sources between other requests of
the shard.

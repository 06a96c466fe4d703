# Bounding what one document costs to index

## Problem

A write is acknowledged before it is indexed, and a replay indexes it again. Three requests ended every node
with a copy in `OutOfMemoryError`, and again after each restart (1 GB heap): a 3 MB document under an `ngram`
tokenizer, an 18 MB title with an `edge_ngram` multi-field, and a 1.6 MB bulk whose documents had 9,000 nested
objects and 900 fields. The HTTP layer bounds the words of a body, which says nothing about what the mapping makes of them.

The fix must not slow ordinary listings, and must never keep a stored listing from being marked sold.

## Options

| option | verdict |
|---|---|
| Index before the acknowledgement, as OpenSearch does | Puts analysis on the write path, and OpenSearch too exits on the n-gram document |
| Separate limits on tokens, values and nested objects | A document just below each of them still adds up, and four settings are harder to explain than one |
| Count every token as a new term | Simple, but refuses 5 MB of ordinary text, which takes a fifth of that estimate |
| A limit that is a share of the heap | A replica can have less heap than its primary |
| One estimate in bytes, with distinct terms counted | Chosen: `document.max_indexing_memory`, 64 MB |

The constants of `IndexingCost` come from the sizes of the tail's arrays and Lucene's field objects, and are not fitted.

## Three estimates

1. `SourceCostTable` multiplies lengths by a factor for each field. Copies use it, because it decodes no value.
2. An upper bound is summed during the validation walk. For the analyzers that validation does not run, it is the
   text's length times the analyzer's expansion factor. Ordinary documents end here.
3. Only if that bound is over the limit, the walk is repeated with all text analyzed. Distinct terms are estimated by
   linear counting in a 2 MB bit set, because an exact set would take the memory that is being bounded.

CPU time for one of the 1,317 sample listings, one thread, the best of 12 rounds, three alternating runs on a busy machine:

| step | before, µs | after, µs |
|---|---|---|
| validation | 6.5, 4.8, 4.3 | 6.6, 4.8, 5.4 |
| merging a price, which now also looks for dotted keys | 2.0, 1.1, 1.1 | 1.9, 1.5, 1.6 |

## Documents that are stored already

A refused write is compared with the stored version, also when a feed sends the whole listing again. Allowing each edit
to add a fixed margin was rejected: an application that appends to an array would pass the limit step by step. So the
total can grow by 2 MB, and only through fields of at most 256 values and tokens. The same comparison accepts a
stored `"15.000"`, which is refused in a new document, and a stored value that a later mapping refuses, which indexing skips.

## What the first plan missed

**A check of replayed operations is not enough.** The plan was to test only the operations of 0.1.0 at replay. But the
update that marks such a listing sold is a new operation with the same cost, and a mapping change can make a cheap stored
value expensive. So every committed operation is tested, in constant time for ordinary ones. One that needs over half of
the heap is indexed without the values of its oversized fields, which `_ignored` lists. Failing the shard instead would
have made every other listing in it unavailable. A data directory that 0.1.0 had left in a crash loop then opened green,
and its listing could be marked sold. Copies with different heaps can differ in such a document's oversized fields.

**A limit for each document does not bound a node.** With 4 processors, 100 n-gram documents just below the limit on 24
shards were indexed in 1 GB of heap. With 16 processors both nodes exited, because each write thread held one. The store
now ends a chunk of operations by the first estimate, and a costly chunk takes one of a few permits of the node.

**Memory is not the only cost.** 100 documents of 50 KB, with 40 million distinct n-grams in all, were acknowledged in
1.7 s, and the following flush took 45 s, because the backlog was counted in source bytes. A search would have waited as
long. The primary now also ends a batch, and delays the next, at 2 GB of the first estimate. The same request takes 48 s
and its flush 3.6 s (one run each). A slower replica has [its own bound](../bugs/replication/replica-backlog-of-costly-documents.md).

# Bounding the heap of request bodies

## Problem

The HTTP layer bounded raw bytes: 100 MB a body, and a quarter of the heap for all bodies. `LimitsTest`
sends 90 MB and 12 MB bodies of eight shapes to a 512 MB node. Only the bulk of 1 KB documents was
survived. Bulks of empty documents or invalid items, a document of six million numbers, and update,
search, multi-get and multi-search bodies each ended in `OutOfMemoryError`. The large document appears
to have reached the WAL first, because the node ran out of memory again seconds after each restart,
so the later failures of that run are not independent evidence.

The cause is amplification: `{},` is 3 bytes on the wire and about 85 as a Jackson node, and a
16-byte bulk item becomes several objects.

## Options

| option | verdict |
|---|---|
| A count limit in each parser | Bounds one request, not the sum of concurrent ones; every new handler must remember it |
| Jackson's `maxTokenCount` | The same, and it is per parser, so per line of a bulk |
| Reject when measured heap use is high | Reacts after the allocation, and cannot tell garbage from live data |
| Estimate before parsing, and reserve from one budget | Chosen: one class, all routes, and no allocation before the decision |

## The estimate

Three bytes for each received byte are reserved as the body arrives. A body over 64 KB is then scanned
once, off the event loop, for tokens (words, numbers, commas, opening brackets) at 128 bytes each. A
bulk is parsed line by line, so only its longest line counts at 128; other tokens count 8, and each
line 512. The budget is half of the heap. The constants come from object sizes and are not fitted.

`_mget` also got a count limit, because each ID becomes a request and an outcome.

Bodies sized just under the budget were then sent by hand to a 512 MB node: 900,000 numbers or 1.6
million distinct words in one document, 220,000 empty documents, 76 MB of strings, an 80 MB bulk. All
were served.

## Responses

The same probe found that a search for 600 documents of 1 MB ended the JVM, and that an `_mget` or
`_msearch` of 2 GB never got a response. `ResponseBudget` now bounds the sources of one response at
an eighth of the heap where they are read and where they are gathered. A cap on the rendered size was rejected: it would turn the
large response of a bulk that was written into a 4xx, which promises that nothing was written. That
counter was per request: 30 concurrent requests for 50 MB each, of any of seven kinds, still gave 500s or
ended a 512 MB node, and so did one search with large highlights.

Now every budget also reserves from one pool of the process (`MemoryPool`). A result is counted while it is
fetched, until the transport's send queue has drained, while the coordinator gathers it, and until the
client has read it. Only producers are refused. The HTTP layer counts a response without refusing it, because by then
a write has happened or a scroll has advanced, and a client that retried the 429 would skip a page.
The first 32 KB of a reservation stay outside the pool, so a small request touches no shared counter.
`filter_path` and `pretty` became token copies instead of trees, and large responses are rendered and
compressed off the event loops.

Under small searches and updates on 2,000 real listings, 28 of a warm node's 3,692 JFR samples (0.8%) were in the
accounting and the connection timer. With 48 clients repeating large requests of seven kinds on three 512 MB
nodes, no node stopped and every small search was answered. Large searches then reject each other: only 2 or 3 of
52 MB completed in 8 s, because each takes its memory hit by hit. A queue for large requests was not tried.

Updates have their own pool, so that slow readers cannot reject writes. A batch holds its reservation
until the store has applied it. A pool of 20% of the heap still ran out of memory with 1 MB documents
in 24 shards; 10% does not. The likely cause, not confirmed: G1 gives such an array two 1 MB regions.

## Cost

A 512 MB node used to serve a 90 MB bulk of 1 KB documents, and now refuses it with a 413. It serves
40 MB. The scan's CPU cost was not measured.

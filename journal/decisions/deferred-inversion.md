# One analyzed form for both tails, and inversion in batches

[Lazy inversion](lazy-inversion.md) has since replaced the batches. The analyzed form and the live documents remain.

## Problem

With a [shared index](shared-index.md), each copy analyzed a write twice and inverted it into two tails, and each refresh copied the live documents of the segment that had
the previous version: 21 kB for 170,000 listings. A search that the shared index serves reads neither that bit set nor the shard's tail.

In a profile of a data node under `production`, inverting into the shard's tail took 5.8% of the CPU time, and into the shared tail 3.1%. The code is the same. A node has 25 to 50 own tails
and one shared tail, so the difference is cache misses. By a count from the code, a listing touches about 370 lines for its 19 fields and 27 columns, and 180 for its tokens.

## Options

| option | verdict |
|---|---|
| Invert the shard's tail only at its flush, which also skips the replaced versions | Not built. The first search that the shared index cannot serve would invert 4,000 documents on each of 50 shards, an estimated 1.5 s. It would save at most 3% of a node. |
| Keep the parsed Lucene documents until a batch is inverted | Not built. They are about 40 objects each, which survive young collections, and an analyzer could still throw later. |
| **Analyze at once into one byte array, and invert 256 documents at a time** | Chosen. |
| Send the analyzed form to the replica | Not built. Parsing and analysis take 2.6% of a node, of which the replicas have half, and the form would double the size of an operation. |
| Reuse the analyzed text of the previous version | Not built. Analysis takes 1.1%, and the previous version is usually in a file, which has no analyzed form. |
| An [overlay on the columns](column-overlay.md) | Not measured again. By the profile, it could save at most 15% of a node at 12 writes for 3 searches, and less at 12:5. It would now have to update the shared index's keys, value orders and range bitmaps too. |

Analysis was the only step of indexing that a document could make throw. It now precedes every change of the tail, so the code that rebuilt a tail after an exception is gone.

**Views.** A snapshot can be read for the first time long after its refresh, as by a scroll. So a batch keeps the positions of the refreshes among its documents, and creates each one's view
as it passes. That takes about 1.4 kB for each refresh. A fetch needs only the column of sequence numbers and whether any document has an ignored value, which the tail keeps apart.

**Live documents.** A view holds a copy of the deleted documents that is at most 512 deletions old, and the log of those since, which the statistics already kept.

## Result

Two clusters ran at the same time on the same 8 cores of a busy machine, each with two data nodes and 25 shards of 60,000 listings, at 2,000 writes and 500 searches a second. Each pair of columns is one minute, of the build before
these changes and of a build with them, which also has the [bulk merges](bulk-merges.md) and other work of the same day. CPU time is in µs for each write, on both copies. A minute has few large merges, so the shards' row varies.

| | before | always eager after a read | before | final |
|---|---|---|---|---|
| lookups, applying and refreshing | 183 | 159 | 192 | 137 |
| inversions by searches | 0 | not measured | 0 | 12 |
| flushes and merges of the shared index | 149 | 82 | 138 | 75 |
| flushes and merges of the shards | 81 | 41 | 49 | 69 |
| total | 413 | 282 | 379 | 293 |
| kB that applying, refreshing, flushing and merging allocate, on one copy | 42 | 33 | 52 | 33 |

No answer was wrong. The floor of 61 µs for a whole write is far away: what remains is flat, with no item over 3% of a node except the merges of the shared index, at 9%.

## What went wrong

- **Searches did all the inversions of `market`.** Its shards have no shared index, and are searched about as often as they are written. I had expected the work only to move. It added a quarter to the time of
  the searches, and indexing as a whole took a quarter longer, probably because another core read the analyzed form. A reader that has to invert now makes the next 256 documents eager, and the searches' share fell from 4.6% to 0.2% of a node.
- **That rule then undid the batches of `production`.** Its visibility probes search a shard by ID about once for 90 writes. Only a reader that finds under 8 pending documents now makes the tail eager. The probes do half of the inversions there, which
  my first reading of the profile had missed, so the shard's tail takes 3.0% of a node and not the 1.5% that I first saw.
- **The first form stored each token whole.** The [limit of a document's cost](document-cost.md) counts the bytes of a term once. So an accepted document with 4 million tokens of 250 bytes,
  as `edge_ngram` can make them, would have taken 1 GB, again in each replay. I found that by reading, after the commit. Beyond 32 KiB, a block now refers to the first occurrence of a term.
  The documents of a block share that table, because thousands of nested objects can each stay below 32 KiB.
- **Batches do not help a bulk load.** Its operations already arrive in groups, and inversion stayed at about 14% of its CPU time. One tail alone in a process needs 9 µs for a listing, of which a quarter grows arrays.

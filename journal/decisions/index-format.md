# An index format that is searched in place

## Problem

Release 0.1.0 stored Lucene's files and decoded what was searched into heap caches
([array-search.md](array-search.md)). On a production-sized index, loading postings that were not cached
took 29% of all CPU time, and the node needed 1,030 bytes of heap for each listing. The refilling caches
caused collector pauses of over 1.5 s after a restart, which evicted the node. Values were read in three
ways, so an overlay for updates could not have been shown to every query.

## Options

A prototype measured the designs on one group of 10 shards of 170,000 listings, with queries that never
repeat. It had no phrases, nested or multi-valued fields, large facets or large segments.

| design | µs a search of the group |
|---|---|
| 0.1.0, search threads (its kernel alone: 1,135) | 1,384 |
| stock Lucene, sorted by category and time; with one segment a shard | 4,347; 2,945 |
| own format, as a plain scan | 2,452 |
| own format, sorted, with bounds, vector filters and a count limit that is split among groups | 197 |
| the roofline of that design | 55 |

Stock Lucene was therefore out. Three ways to write an own format remained; they were weighed, not built.

| option | for | against |
|---|---|---|
| Lucene's files plus own structures | least code | stores postings and values twice |
| a Lucene codec | Lucene's writer sorts and merges | the same readers and writers, behind more interfaces; every flush goes through an `IndexWriter` and a temporary directory; one fixed sort for all segments |
| **own merger, and a `LeafReader` adapter** | one pass into one section; each segment picks its order | about 900 lines of merging and sorting |

## Differences from the prototype

- **Exact terms.** The prototype identified a term by a 96-bit hash in a 32-byte slot. A slot here is about
  4 bytes, and leads to an entry with the term's bytes. That is a second cache miss, but the same entries
  serve patterns, ranges and a keyword column's ordinals.
- **Bit-packed values and postings.** A listing takes 196 bytes with positions, against the prototype's 340 without.
- **No points.** Numbers, addresses and points have only columns. The tail lost its point arrays too.
- **15-bit codes** in 16 bits, so that plain Java compares four in a long. See [executor.md](executor.md).
- **Verified memory instead of a file mapping**, which the store provides.

## Results

| | 0.1.0 | now |
|---|---|---|
| heap after a full collection, with 1.7 million searched listings | 450 MB | 28 MB |
| the whole store after 1.7 million updates | 1.3 GB | 0.76 GB |
| CPU time of that load and those updates | 275 s | 275 s |

Each is one run. The last two rows include the store's compressed sources.

Writing takes 7 µs a document unsorted and 10 µs sorted (one run each, converting 0.1.0's segments).
Sorting makes the search mix 3.6 times cheaper. **Unsorted, the format is 2.5 times slower than 0.1.0**, which
had a sorted copy of each column on the heap. That is why a copy rewrites its segments as soon as it has seen 64
searches, instead of waiting for merges.

## What failed, and wrong guesses

- I expected block bounds and codes to make points unnecessary. On 1.7 million listings, against 0.1.0, a
  `term` on a number was 4.5 times slower, `terms` 13 times, a range inside `boosting` 29 times and a polygon 7
  times. Listing a large column's documents by value (7 bytes a listing), using the column filters inside
  Lucene's clauses, and putting a box before a polygon made all four at least as fast as before.
- A `PointValues` adapter over a column was rejected: Lucene's set query needs the points in order.
- The first merger held a term's positions, a field's values and a field's dictionary on the heap. One word
  repeated in large documents, or base64 that is mapped as text, would have exhausted the heap at every
  retry. It now streams all three.
- A rewrite for a new order drops deleted documents and so changes scores. It first started on a search,
  which would repeat hits for a client that pages by score. It now waits for a write.
- In the prototype, one dictionary for a node's group gained 3%. Ordering by bump time only matched block
  bounds for browsing by date, and made geo searches 1.8 times slower. Updates in place made searches 1.14 times
  slower. Statistics for the whole group changed 42% of a first page. None of these was built.

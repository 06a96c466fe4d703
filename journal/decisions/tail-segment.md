# A mutable tail segment instead of an IndexWriter

## Problem

The first store (commit `7873368`, part of the tag `baseline`) was an `IndexWriter` on an
`NRTCachingDirectory`. Every refresh wrote a segment. With a refresh after each update, which is what a
20 ms refresh delay means at a few dozen updates a second on a shard, an update cost 3 ms. At a 1 s
refresh the cost is shared, but a sale then stays visible for a second.

All figures are from `StoreBenchmark` on a machine that other builds kept saturated, so they vary by
up to 2x between runs. Trust the ratios. Unless stated: 8 shards of 20,000 listings of 496 bytes.

## Roofline

A listing has about 37 tokens and 17 fields. Tokenizing at 80 ns a token is 3 µs, and parsing 500
bytes of JSON about 2 µs. Indexing a token takes five dependent loads (slot, term offset, term bytes,
list head, last entry), and a field about five more. That is 270 loads: 1 µs from the L2 cache, and
27 µs from memory at 100 ns each. A node's tails fit in no cache, so the bound is memory latency and
not computation. A refresh copies the deletion bits of the changed segments, 2.5 KB for 20,000
documents: under 1 µs. A get is three misses and a copy: under 1 µs.

## Result

| µs | `IndexWriter` | tail segment |
|---|---|---|
| get with source | 99 to 109 | 2.5 to 2.9 |
| apply | 430 to 980 | 20 to 23 |
| refresh | 2,300 to 3,200 | 1.4 to 2.5 |
| flush and merge, for each update | inside the above | 26 to 33 |
| fetch up to 20 sources | 320 to 450 | 21 to 24 |
| load a listing | 47 to 100 | 52 to 63 |
| segments | 6 to 7 | 3.3 |
| disk bytes a listing | 460 | 719 |

The `IndexWriter` ran far fewer updates, so its code was less warm. Its apply is slow because each
update starts a new in-memory segment. Bulk loading did not get faster: a document is inverted once
in the tail and encoded once in the flush, the same two steps that `IndexWriter` has.

## Design choices

- **No long-lived `IndexWriter`.** It cannot show a foreign segment in its readers, and it deletes by
  term, at a dictionary seek in each segment. The store owns the segment list and the deletion bits,
  and uses a temporary writer for `addIndexes`. A merge may drop documents deleted after the last
  commit, because a commit takes its segments and its sequence number from one checkpoint.
- **Postings in one int pool for each field**, as contiguous lists that double by copying. It wastes
  about two thirds of the pool, but a reader gets a plain array that it can binary-search. Linked
  slices would be smaller and slower to skip; an object for each term would be about 80 bytes and
  three objects for the collector. Those two were estimated, not built.
- **Terms and points are sorted lazily and incrementally.** Point values must be visited in order:
  Lucene's set query merges them with its own sorted values.
- **One file for each segment**, with Lucene's files as slices. One mapping and one fsync; a small
  segment is built on the heap, so a flush creates one file rather than fourteen.
- **Sources outside Lucene, uncompressed**, behind a hash table. It costs 56% more disk on these
  listings and gives the get and fetch rows above.
- **Flush without fsync.** Only a commit syncs, so most small segments are deleted before the kernel
  writes them.
- **Deletion bits are copied whole** for a changed segment. A refresh takes 2 to 4 µs at 170,000
  documents and 7 µs at 1.7 million, so paged bits were not worth slower searches.

## Each later change by itself

| change | gain |
|---|---|
| memory-map the temporary files of a large merge | 25% of merge CPU was `pread`: the postings writer reads norms at random, through a 1 KB buffer. Flush and merge fell from about 65 to 45 µs an update |
| index tokens in batches, loading their slots and lists first so that the misses overlap | apply 41 to 36 µs with 60 shards, 28 to 26 with 8 (two runs, both in this direction). I had expected a factor of 2 on the 54% that these loads took |
| sort terms and points by an 8-byte prefix | sorting was 10% of a small shard's flush; not measured afterwards by itself |
| a table of sequence numbers by document | reading them from records was 1.6% of a data node's CPU; not measured afterwards by itself |

## What did not pay

**Merge policy.** I expected a trade between segment count and merge CPU. It is nearly flat, because
the first flush of each document and the rewrite that drops deleted documents dominate.

| size ratio, deleted limit, tail | 20,000 listings: µs, segments | 850 listings: µs, segments, documents a listing |
|---|---|---|
| 2, 33%, 2,048 (chosen) | 46, 3.4 | 47, 2.5, 1.34 |
| 1, 40 to 45%, 2,048 | 43, 3.8 | 47, 2.7, 1.42 |
| 0.5, 40 to 55%, 2,048 | 44, 4.0 | 44, 3.1, 1.55 |
| 0.3, 70%, 2,048 | | 41, 3.5, 1.72 |
| 2, 33%, 4,096 | 42, 3.0 | |
| 2, 33%, twice the heap budget | | 36, 2.0, 1.43 |

**Updates without analysis.** Not built; bounded by two measurements.

- Tokenizing and lowercasing are 8 to 11% of an apply, 2 to 3 µs. Replaying stored tokens can gain no more.
- With the text fields not indexed at all, apply and merge fall from about 50 to 23 µs. Only an update
  in place, which keeps the doc ID, would get that. At 7,000 operations a second on two nodes, apply,
  flush and merge were 23% of a data node's CPU, and four in five updates leave the text alone, so the
  ceiling is 10 to 18% of the node. It would end three things that searches rely on: doc ID order as
  the tie-break, immutable cached columns, and the index sort. It is the next design to try once the
  store is the top cost.

## Found in review

Each scroll or point in time kept its own generation of tails on the heap, outside the budget, so
paging users under steady edits could fill it. Refusing new contexts would have broken paging at
moderate write rates. Over half the budget, a new context now gets its tail as a private file.

## The tests can fail

Each of these scratch changes failed `StoreFaultTest` or `StoreEquivalenceTest`: no fsync of new
segments; no directory fsync before the commit's rename; postings not bounded by the snapshot;
deletions during a merge not repeated in its result.

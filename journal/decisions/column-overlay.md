# Indexing a listing again, instead of an overlay on its columns

## Problem

Three quarters of all writes change only the price, the status or the bump time. Each one nevertheless analyzes the listing's
text again, and its postings are then flushed and merged about four times. On the `market` profile the store was 38% of a
write's CPU time, and later half. An overlay would keep the document's ID and postings, and replace only its columns.

## What was built

The commit "Try an overlay on the columns" has a working overlay and `OverlayBenchmark`; the next commit removes them.

- A copy compares the new head with the previous one. If only column fields differ, the record goes to the tail without a
  document, and the fields go to the overlay of the segment that has the document.
- Recent updates are a second leaf over that segment's postings, with their own live documents. The executor and the
  segment format are unchanged, and stay immutable.
- After 2,048 updates, the overlay is folded into new columns in the segment format, with codes and bounds. A merge folds too.

It is neither durable nor isolated from running searches, and its fields are a fixed list. All three favour it. Its
field-sorted hits equalled those of indexing again in every round of the last run.

## Result

One JVM for each design, running at once on 8 pinned cores of a busy machine. Shards have 170,000 listings, updates are
single, Zipf 0.8, in the load generator's mix, and searches are the buyers' mix. The figures are CPU microseconds, as the
range of the rounds after the first. An update includes folds, flushes and merges.

| listing | design | update | search of a shard | by date |
|---|---|---|---|---|
| 550 bytes | indexing again | 75-98 | 80-82 | 26-27 |
| | overlay | 62-81 | 105-114 | 49-55 |
| | overlay, folded before every burst of searches at no cost | 47-77 | 108-147 | 51-62 |
| with 2 KB of indexed text | indexing again | 287-354 | 73-89 | 25-31 |
| | overlay | 122-233 | 101-117 | 47-54 |
| | overlay, folded after 512 updates | 157-221 | 109-134 | 50-56 |

A real shard has 21 searches for each write. So the overlay saves 20 µs of a write, or 150 µs with the long text, and
costs about 550 µs of searches.

I had expected the second leaf to be the whole cost. But the row without it, which stands for a true update in place, is
no faster. Part of that is the fold, which empties the CPU caches. The rest is the order: indexing again gathers the
bumped listings in small segments, which set a high threshold for the large one, and in place they raise the bounds of
blocks all over it. The searches by date alone cost 130 µs for each write, so even an ideal overlay would at best break
even on long texts. The search prototype had measured the same effect, at 1.5 times.

## Where it would win

With about one search for each write, as in `market`. On shards of 20,000 listings an update took 51 to 57 µs with the
overlay and 88 to 97 without. But a lazier [merge policy](merge-policy.md) gives 58 to 63 µs there, with no slower
searches and no change to the format.

## Decision

Every update indexes the listing again. A later overlay would need a new kind of record and a new section, and no
conversion of existing files.

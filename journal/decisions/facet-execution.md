# Facet execution without global ordinals

## Problem

Facets are part of the main job, and shards refresh every 20 ms, so a per-reader ordinal map would be
rebuilt for almost every search. The first version had one aggregator for all of a node's shards,
which read doc values in batches and looked up each segment's ordinals as strings. On ten shards of
850 listings, a facet search took 440 to 470 µs, and the same search without facets about 110 µs.
The time was fixed cost per segment: opening doc values and decoding terms, not counting.

## What was built

- A `Vocabulary` gives each term of a field name a process-wide 16-bit ID. A sealed segment caches
  its documents' IDs, so all segments of all shards count into one array, and strings are touched
  once a request. Fields with more than 1,024 terms in a segment stay on doc values.
- Segments of 4,096 documents or more with at most 32 terms also cache one bit set per term, and a
  dense match set is counted by intersections.
- Range facets compare sortable longs without branches, or use the sorted column for dense sets.
- A `filter` aggregation runs on the search's bit-set planner and passes the set to its children.
- Doc values, batches and the `IndexSearcher` are created only when a segment needs them.

## Figures

In-process search of ten shards of 850 listings under refreshes, on a saturated shared machine. Both
versions ran at the same time for 6 s, once; the changes were not measured one by one, and the
`filter` change came later.

| version | facet search | browse by date, for scale |
|---|---|---|
| doc values | 466 µs | 120 µs |
| cached columns | 288 µs | 108 µs |
| cached columns, after 25 s | 250 µs | 110 µs |

In the profile of the last run, half of the aggregation samples were in the mutable tail segments,
whose term IDs are still translated for each search. A translation cached in the tail is the next step.

## What the differential test found

Wrong guesses of ours, each now a recorded case: Lucene 10 centers a fragment on the match, while
OpenSearch measures from its start; passage scores need term frequencies, so the cheaper token-stream
offset strategy ranks fragments differently; a single boolean value scores as a term; a stop word
before a synonym graph is a gap; extended date bounds are rounded before the offset. It also found a
wrong answer in the array search, which read postings for a `terms` filter on a field without an index.

# Searching the long, sorted segments of a shared index

## Problem

With the [shared index](shared-index.md), a search of 10 full shards was only 1.25 times as fast as in release 0.3.0, against a target of 5. The ranges and sparse sets of the prototype had
[gained nothing](kernel-ranges-and-leads.md) on a shard's short segments. A shared segment has 25,000 to 77,000 blocks, and there they matter.

The profile was flat again. What showed the causes was a trace of single searches, with the length, the candidates and the time of each window:

- Matches are clustered in a sorted segment. A window that grew through the blocks of other cities then counted 42,000 matches for a limit of 1,200, or scored 4,500 documents without a threshold.
- A search for one frequent word filtered and scored thousands of documents that tied with the last hit.
- A seller's few hundred listings cost passes over the whole span: fill, clear, intersect, list.
- Document frequencies by shard took a quarter of a keyword search on 10 shards, and 35% on 50. A counted posting took 15 to 35 ns, and a tested deletion 45 ns, all of it cache misses.

## Method

`bin/bench-kernel` on 4 cores of a loaded Intel Xeon, with 12,000 to 16,000 updates of each shard after the build of the shared index. Builds alternate in one thread, which also checks that they return the same hits and scores.
Times are µs of CPU time. They move by 20% with the machine's load, and two copies of one build differ by up to 4%.

## Result

10 shards, queries that never repeat, in the last of three runs. The mix was 1.82x to 1.92x as fast as in 0.3.0.

| build | keywords | by date | by price | facets | geo | later page | seller | mix |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 658 | 154 | 293 | 1,196 | 434 | 196 | 137 | 503 |
| the shared index, before these changes | 557 | 105 | 160 | 910 | 327 | 131 | 148 | 397 |
| step 1: sparse sets, leads, runs, windows, pruning, bitmaps of ranges, boxes of groups | 416 | 98 | 159 | 725 | 228 | 123 | 84 | 307 |
| step 2: tracked terms, flat deletions, best groups for a sort by value | 345 | 95 | 151 | 653 | 211 | 124 | 76 | 269 |
| step 3: selection before the buffer of hits, `dis_max` by bounds, sparse facets | 340 | 90 | 146 | 649 | 208 | 111 | 76 | 263 |

With `-XX:UseAVX=2`, the mix was 1.93x to 2.15x as fast as in 0.3.0.

On 50 shards with the queries of `production`, in separate processes, the mix took 750 to 790 µs after step 1, 538 to 547 after step 2, and 476 to 523 after step 3.
Step 2 halved a sort by price there, from 700 µs: its scan in the order of values had listed the cheaper listings of all other categories.

The prototype with shared segments and the kernel ran at the same time, on the same cores. The mix took the prototype 234 to 263 µs, and the kernel 224 to 267.
The kernel was faster on facets (604 to 695 µs against 850 to 978), equal on keywords, and 2 to 3 times slower by price, by distance and on a seller's listings.
The prototype compiles no query, has no writes, and has an order of prices for each category.

## Each part's own gain

Five builds alternated on 10 shards. Each row has the time without that part, relative to the whole, in three runs.

| without | mix | most affected |
|---|---|---|
| tracked terms | 1.06x to 1.08x | keywords 1.09x to 1.14x |
| bitmaps of recurring ranges, which is the only cache that a request's parameters fill | 1.06x to 1.07x | facets 1.15x to 1.18x |
| runs of later sort keys | 1.04x to 1.06x | keywords 1.06x to 1.07x |

The other parts have no switch, and were not measured alone.

## Design

- **All words outside a set's span are 0.** So a set that knows its blocks is cleared, copied and counted at their cost, and one pool of sets serves sparse and dense uses.
  Tracking a dirty range instead would have made a sparse search pay for the dense one before it.
- **A window ends by its candidates, not by its length.** The clauses on postings run first, and the window is cut before any column is read. What they did beyond the cut is repeated, which costs little.
- **Runs are derived, not stored.** A stored encoding would have needed ranks, a format version and the merger's bulk reader, for a table that one pass over the postings builds.
- **Pruning asks the query for its bound under an assumption**: a minimum length of the lead's field, a missing term, one shard. That works for any tree of clauses, and replaced a test of each term by itself.

## Document frequencies

A term of rank r is searched again after a number of deletions that grows with r, and has postings that fall with r. Correcting costs the former and counting the latter, so the terms in between cost most.

| option | result |
|---|---|
| Look deletions up in batches, without branches | Kept for frequent terms. It left the total at about 100 µs of a keyword search. |
| Pass the deletions through a Bloom filter of the term's postings | About 80 µs, and still 35% of a search on 50 shards. Removed; it is in the commit "Search sorted segments by ranges of documents and sparse sets". |
| Refresh all terms' counts in the background | Not built: an estimated 60 µs for each search, and the corrections since the last refresh remain. |
| **A forward index of the terms in between** | Chosen: 17% on 50 shards, mostly for rare terms. It takes up to 36 bytes of heap for each document. Tracking the rare terms too would take an estimated 50. |
| Give a rare term the bound of a term in one document, and count it only when one of its postings is scored | Keywords gained 1.00x to 1.07x on 50 shards, and nothing on 10. Removed; it is in the commit "Defer the document frequencies of rare terms, and rank in larger batches". |

## What went wrong

- I estimated costs from instruction counts, and was four times too low. Any cache line that a search has not just read costs 20 to 35 ns here, even in a loop of independent loads.
- Deleted documents were in pages of 1 KiB. The processor prefetches nothing across them, and that pass took 15% of a search with facets. It takes 7% on a flat bitmap.
- A resumed scan assumed that a segment's span is the same in each call. The plan reorders its clauses, and narrowing by runs depends on their order. The benchmark found that, and no test.

## Do the tests notice?

The random equivalence tests have segments that are too small for these paths, so `SortedSegmentTest` was added. Each of these defects failed it: counts that are not reverted for an older snapshot,
a tie's bound applied below the tie, groups that are ranked twice, no mask at the boundary of a run, a bitmap for another limit, and recent deletions that a count ignores.

## What is left

The target of 5x is missed. About a third of a keyword search on 10 shards is fixed: compiling the query, Lucene's rewrite, and the lookups and bounds in 4 to 6 segments, all in code and objects that are not in the processor's cache.
A facet search under a price filter reads 2 bytes for each document of the matches' blocks. Only the price as a sort key would avoid that, at the cost of searches by distance.

The kinds of `site` gained little, in one run against the build before these changes: collapse 1.34x, fuzzy 1.15x, autocomplete and rescore 1.1x, and deep pages nothing.
A sort of all listings by a keyword took 1.05 to 1.4 times as long in three runs. Its time is in Lucene's comparators, which did not change, and the cause was not found. [A later change](search-cost.md) made it 3.5 times as fast.

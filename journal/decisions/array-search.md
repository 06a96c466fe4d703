# Searching on bit sets and cached arrays

Release 0.1.0 searched this way. [index-format.md](index-format.md) and [executor.md](executor.md) replace its caches and its
second path.

## Problem

At peak a node runs 6,250 shard searches a second on one core, so a shard search and its share of
the messages must fit in 160 µs. Lucene's collectors needed about 110 µs for an 850-listing shard and
1,300 µs for a 170,000-listing one (first row of the table below). Most of the small shard's cost was
setup that is repeated for each shard and segment: term seeks, weights, comparators, and a 64 x 64
grid for each distance query. A refresh every 20 ms rules out caching by reader, and the `unique`
profile rules out caching results.

## Roofline

A search that has everything decoded is bound by memory, not by arithmetic.

| work | 850 listings | 170,000 listings |
|---|---|---|
| one filter, word by word | 14 words: 2 cache lines | 2,656 words: 21 KB, about 2 µs |
| finding one cached term | 3 or 4 dependent cache misses, about 0.5 µs | the same |
| 6 terms and columns in 2 to 5 segments | about 6 µs | about 15 µs of lookups, 20 µs of passes |
| scoring or ranking the matches | 50 matches, under 1 µs | 5,000 matches at 5 ns, 25 µs |

So about 7 µs and 60 µs a shard. We are at 13 µs and 140 µs, with compilation and facets included.

## Method

One thread ran the benchmark's query mix against real stores, with 2.4 updates and refreshes between
searches, and measured its own CPU time from acquiring the readers to the reduced result. The machine
(32 AMD EPYC cores) was saturated by other work, and two runs of one build differed by up to 10%, so
variants ran at the same time and only ratios above that mean anything. These are single runs.

| µs a request | 10 x 850 | 2 x 20,000, unique | 1 x 170,000 |
|---|---|---|---|
| Lucene's collectors, whole mix | 1,112 | 737 | 1,335 |
| arrays, whole mix | 134 | 100 | 139 |
| browse by date | 611 to 77 | 585 to 53 | 1,202 to 50 |
| browse by price | 597 to 78 | 518 to 59 | 907 to 86 |
| keywords | 715 to 171 | 552 to 119 | 1,005 to 157 |
| geo radius | 4,659 to 92 | 1,637 to 97 | 1,980 to 172 |
| facets | 1,190 to 243 | 1,395 to 199 | 3,405 to 347 |
| seller page | 286 to 87 | 203 to 48 | 201 to 46 |

## Design

A Lucene query becomes a tree of matchers that narrow one bit set for each segment. The set starts
as the live documents, so nothing that is cached depends on deletions. The matches are found once,
then counted by popcount, aggregated and ranked. A clause that the planner does not know is run by
Lucene on the remaining candidates, so one phrase does not send the filters back to Lucene.

Scores are equal bit for bit because the same float and double operations run in the same order,
on the query as Lucene rewrites it: rewriting flattens nested disjunctions, which changes rounding.

## Each part's own gain

Each row turns off or replaces one part and keeps the others.

| part | case | without | with |
|---|---|---|---|
| cached postings | 10 x 850, mix | 362 | 153 |
| | 170,000, unique mix | 2,038 | 257 |
| one plan and one bound for a node's shards | 10 x 850, mix | 246 | 181 |
| sorted columns: early termination, ranges, latitude bands | 170,000, unique: date / price / geo | 250 / 223 / 536 | 106 / 144 / 246 |
| scoring leaf by leaf until the bound fails | 170,000, keywords | 169 | 147 |
| | 170,000, unique keywords | 295 | 333 (noise) |
| reading values in batches, with ranges cleared through the permutation | 170,000, unique: date / geo | 161 / 387 | 105 / 234 |
| tail postings read in place instead of copied | 10 x 850, mix | 178, 86 KB allocated | 169, 29 KB |
| bit sets for frequent keywords in the tail | 10 x 850, browse | 112 | 85 |
| | 2 x 20,000, browse | 55 | 55 |
| transparent huge pages | 10 x 850, mix | 167 | 151 |

## What failed, and wrong guesses

- I expected scoring to dominate keyword searches, and pruning to be the large gain. It gains about
  15%. Filters leave few matches; first-time term decoding and passes over the bit sets cost more.
- Testing the values of a range's two boundary buckets inside the word loop reads fewer documents
  than clearing them through the permutation, and was slower: 19% of the profile. Each read was a
  cache miss behind a mispredicted branch, so none overlapped. That led to `DocCursor`, which first
  extracts doc IDs and then loads values in a loop without branches.
- The profiler blamed a hash map of field names for a third of the time. With inlining off, it was
  3%; the samples belonged to the cache misses around it. The tails now share that map; its own gain was not measured.
- Intersecting a sparse list without one `Arrays.fill` for each gap gained nothing, and was reverted.
- A cache of parsed and compiled requests was estimated and not built: parsing, decoding and
  compiling are about 13% of a search-heavy node's CPU, and about half of the requests would hit.
- Per-segment result caches were not built. They cannot cover the tail, and the sealed segments are
  now a small part of a request.
- The randomized comparison found one real difference: a boolean term is scored with BM25, while the
  planner had taken it for a constant-score range.

## Memory

One budget, a quarter of the heap, covers all segments. A cache that evicts to admit would decode a
1.4 MB column for every search once the working set no longer fits, which is worse than Lucene. So a
full cache admits nothing, sweeps unused entries every 3 s, and lets Lucene run what finds no room.

## Next bottleneck

In a cluster the engine is now a third of a search's CPU. The rest is HTTP, messages and thread
hand-offs, which run with cold caches. Within the engine, small shards are bound by the dependent
misses of term lookups, which batching the lookups of one segment could overlap.

# A benchmark of one index of the real size

## Problem

A real search covers 100 shards of 170,000 listings, and often ranks by freshness. No profile of the load
generator had that index or that search, and the existing profiles had to keep their requests.

## Options

The options that were not built are estimates.

| question | option | result |
|---|---|---|
| origin of the decay | the time of the search | loaded listings date from 2024. At a half-life of 7 days their factors are 2^-105 or less in 2027, and underflow a float about a year later. Not built |
| | the end of 2024 | a listing that a run bumps is years from the origin and ranks last. Not built |
| | load listings with wall-clock times | the content no longer follows from the seed alone. Not built |
| | **the time of the search, with an `offset` back to the end of 2024** | the same factors on any date. Bumped listings all have the factor 1, where real ones lose 0.4% an hour |
| check of a score | order only | passes a server that ignores the decay. Not built |
| | compute BM25 | its statistics depend on each copy's merges. Not built |
| | **order, and at most the factor times the highest possible BM25 score** | a text score of 5 for one word exceeds the bound in hits older than 34 days, which are 60% of the listings. A small error in the factor passes |
| queries of a second run | from the seed, as in `unique` | with `--constant-size` and the same rate, the second run repeats the first. Not built |
| | **independent of the seed** | a violation prints its query, so it can still be reproduced |
| smaller variant | **10 full shards** | a tenth of the disk, and the same work in each shard. `--listings-per-shard` gives the other trade-off |

## Heap of the generator at 17 million listings

| part | MB |
|---|---|
| revisions and bump times: 16 bytes a listing, with an eighth of spare capacity | 306 |
| alias tables of listings and sellers: 8 bytes a rank | 150 |
| **live heap, measured** | **476** |
| weights, while the listings' alias table is built | 136 more |
| final comparison that kept the sort value of every match: 74 MB measured after 1.7 million listings | about 740 more |
| **final comparison that keeps the values up to the end of each page**, measured after 17 million | **1 more** |

The guess was that the model would be too large; it was the final comparison.

## Evidence

On 100 shards of 300 listings, Wulan Search 0.1.0 and OpenSearch 3.5 scaled the scores of about 1,340 hits by
the model's factors, to within a relative error of 2e-7.

That comparison divides the scores of two searches, with and without the decay. Directly after one run on 0.1.0
it was off by 2%, probably because a shard's statistics changed between the two. In 120 further comparisons the
error stayed below 2e-7, and the scores without the decay changed once. The generator therefore compares no
scores across searches.

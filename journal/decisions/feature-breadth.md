# Timing every feature

## Problem

The feature timings had 22 distinct words and 100,000 documents, and showed every feature as faster than OpenSearch. On
1 million realistic listings, half were under twice its speed and a fifth were slower.

## The benchmark

`wulan bench features` has 170 features as templates in a text file. Each round takes its values from a random listing, so
requests do not repeat and have matches.

- The first version timed each feature for a while and then the next. Wulan Search took each block for a change of traffic,
  and re-sorted its segments during the measurement: 78% of one profile was merging. Features now take turns of 20 ms, which
  also gives all of them the same noise, and cold processor caches.
- OpenSearch's `terms` is approximate, so the comparison asks it for a large `shard_size`. The timing does not.
- Hits that tie may differ. `collapse` needed further sort keys, because a tie inside a group is not visible in the page.
- With a warm-up of 100 s, each feature ran a few hundred times and much of it was still interpreted: small searches took
  twice as long as later. Both systems need the full warm-up.

## Queries that were slow

Median milliseconds, with the ratio to OpenSearch in the same run. The machine was busy, and the executor's rewrite landed
between the first two runs, so only large changes mean something.

| feature | before | after | change |
|---|---|---|---|
| `regexp` on a keyword | 31 (0.3x) | 3.5 (1.6x) | Lucene's `AutomatonTermsEnum` reads every term once the pattern has looped, and relies on its own dictionary to skip. `AutomatonScan` seeks wherever a term leaves the automaton |
| `*word*` on a keyword | 81 (0.9x) | 71 (0.9x), then 21 (4.1x) | Running the automaton took 250 ns a term, whatever the loop looked like. Searching the dictionary's bytes for the literal, 8 offsets at once, made the difference |
| range of keywords | 24 (0.7x) | 1.6 (11x) | Filter the ordinals instead of joining postings |
| CIDR block | 29 (0.2x) | 3.8 (0.8x), then 2.9 (1.7x) | The same; then range codes for columns without postings |
| `terms` of 1,000 values | 13 (1.4x) | 2.8 (3.9x) | Hash lookups in batches, only in the segments that the search visits |
| sliced scroll | 84 (0.8x) | 6.4 (8.5x) | Cached hashes by document, instead of reading every ID for every page |
| sort by a keyword, no filter | 8.3 (1.2x) | 3.5 (1.3x), then 2.9 (2.8x) | Skipping with Lucene's competitive iterator opened up to 1,024 postings a segment. Reading the first terms' postings replaced most of that |
| `boosting`; `distance_feature` | 2.0x; 1.7x | 3.5x; 3.2x | Compiled to `function_score`, which has bounds. One query class was deleted |

A nested query in a filter joins by addition: adding the matching children to the mask of all nested documents carries into
each parent's bit. It did not gain in the timings (2.3x before, 1.8x after, both near the cost of an empty search). It is kept
because a clause that Lucene evaluates keeps the whole search from ranking best first.

A node split a search among threads by the mean time of its index's searches. In a mix, that split the cheap searches after an
expensive one, and not the expensive one. The mean is now kept by the structure of the search, and the threshold is 1 ms.

# Merging postings and columns in bulk

## Problem

The flushes and merges of the shards and of the [shared index](shared-index.md) took half of the engine's CPU time for a write: 177 of 356 µs on both copies. The same code imports shards and reorders segments.
It read each posting through Lucene's iterators, allocated about 1.2 kB for each term, and read each column value through two virtual calls in the order of the result, which missed the caches.

A listing has about 45 postings and 27 column values. In a segment of 4,096 listings it also adds about 4 distinct terms. At an estimated 20 ns for a posting, 10 for a value and 100 for a term, the floor is
1.2 µs in a large merge and 1.6 µs in a flush.

## Design

The bytes of a segment did not change. Sections of the old and the new code have the same length, apart from the few bytes that the random hash seed changes.

- A `TermScanner` passes all postings of a term in one call. A posting is one long, with the new doc ID above its only position, so sorting it moves the position too.
- Up to 24 postings are sorted by insertion. An input that already has the order of the result is one ascending run, and up to five runs are merged. Anything else is sorted by radix.
- A column is read in batches in the order of its input, and scattered into an array by new doc ID.
- The postings and the columns share their arrays, so a merge needs no more heap than before.

## Each step

Thread CPU time and allocation for each listing. Three builds alternated in one thread, in three rounds on a busy machine. The inputs were in memory, and ordered by two keywords and a point.

| build | flush of 4,096, µs | merge of 16,000, µs | merge of 340,000, µs | bytes |
|---|---|---|---|---|
| before | 12.1; 12.7; 12.3 | 9.7; 10.8; 10.5 | 8.2; 10.2; 10.6 | 5,650; 5,330; 2,000 |
| scanners, sorted longs and scattered columns | 7.3; 7.9; 7.8 | 5.1; 5.7; 5.5 | 3.5; 4.6; 4.2 | 3,400; 3,130; 1,050 |
| and terms sorted by radix, entries written by words, and sort keys read in batches | 6.6; 7.2; 7.1 | 5.0; 5.4; 5.5 | 4.4; 5.1; 4.6 | 2,230; 2,160; 830 |

The last step seemed to slow the large merge. With the two builds in the opposite order it took 4.3, 4.7 and 5.4 µs against 5.0, 4.7 and 5.7, so that was the order. The profile that remains is flat, with no method over 5%.

## What did not pay

**Another merge policy.** A simulation of updates with a Zipf exponent of 0.8 counted how often each is written into a segment, its flush included.

| index | tail | size ratio, deleted limit | writes | files |
|---|---|---|---|---|
| shared, 1.7 million listings | 4,096 | 3, 25% (kept) | 7.3 | 3.4 |
| | 4,096 | 1.5, 25% | 5.9 | 4.1 |
| | 4,096 | 0.5, 33% | 4.3 | 6.1 |
| | 8,192 | 3, 25% | 6.3 | 3.2 |
| a shard of 170,000 | 8,192 | 1, 50% (kept) | 2.5 | 3.3 |
| | 8,192 | 0.4, 50% | 1.9 | 4.8 |
| | 8,192 | 1/7, 60% | 1.5 | 8.9 |

I had estimated 12 writes for the shared index, but popular listings are replaced before they reach the large segments. One write less saves about 5 µs on a copy. At the real fan-out a copy has two searches
for each write, and each file costs a search an estimated 10 µs or more. In a shard, each file costs every lookup of an ID a cache miss.

**A lower level of Zstandard for heads.** On the sample listings, level 3 takes 4.6 µs for 223 bytes, level 2 takes 3.7 for 228, and level 1 takes 3.5 for 236. That is 1% of a bulk load for 2 to 6% of the records' size.

**Copying records without decoding them** was not built. It would save an estimated 0.5 µs in each merge of a shard.

# A search kernel that ranks best first

## Problem

The [first executor](executor.md) on sorted segments was 1.35 times faster than release 0.1.0 on a group of ten full
shards. The target was 6 times, and 20 times with a freshness decay; a specialized prototype had reached 5.8. The profile showed that the
executor found all matches of a segment before it ranked any, that the threshold rose only shard by shard, and that
term lookups took a quarter of the time.

## Method

`bin/bench-kernel` ([docs](../../docs/reference/benchmark.md#the-search-kernel)): 10 shards of 170,000 listings after as many updates,
3 or 4 segments a shard including the tail, one write for 20 searches, queries that never repeat. The time is one
thread's CPU time, and includes compiling the query. The builds alternate in one JVM on 4 cores.

The machine (AMD EPYC, AVX-512, 32 cores) had a load of 40 to 200, so its L3 cache was of no use: a dependent load took
158 ns in 8 MB and 234 ns in 512 MB, an independent one 10 ns, and a sequential line 2.5 ns. No run had a quiet machine.

## Result

Four runs after 100 s of warm-up. The new build counts to 1,200, as a node with a tenth of the shards does.

| µs a search | keywords | by date | by price | facets | geo | later page | seller | fresh | **mix** | range of the mix |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.1.0, median | 1,257 | 708 | 1,092 | 4,382 | 1,784 | 802 | 442 | 13,668 | **1,432** | 1,335 to 1,495 |
| this kernel, median | 595 | 174 | 367 | 1,626 | 575 | 235 | 146 | 1,124 | **552** | 510 to 565 |

That is **2.6 times** on the mix, and **12 times** with a decay. Both targets are missed. Three later runs, at a load of 27 to 75, took
401 to 469 µs against 1,009 to 1,217, which is the same ratio.

## Each part's own gain

Each row is the last of four or five runs beside the whole kernel, in one JVM.

| without | time, mix | most affected |
|---|---|---|
| the Vector API (plain Java on longs instead) | 1.30x | facets 1.54x, keywords 1.24x |
| the split count limit (10,000 instead of 1,200) | 1.15x | geo 1.34x, keywords 1.22x |
| top tiers, and scans in the order of values | 1.06x | by price 1.28x (scans), keywords 1.10x (tiers) |
| prefetching lookups and heap objects | 1.06x | keywords 1.11x |

The two passes, the best-first order, facets by runs and the planar test of points have no switch, and were not measured alone.

## Why the prototype is still faster

Run at the same load, the prototype took 145 µs on the mix, and 85 µs when each search ran a second time. This kernel, alone
in its JVM and before the prefetching, took 410 and 184 µs. So it computes twice as long, and waits almost four times as long
for memory.

It does not read too much. Counters showed that a keyword search compares the codes of 465 blocks, decodes 4,500 postings
and scores 266 documents. With its 190 lookups that is about 3,000 cache lines, or 30 µs if all misses overlapped, which is near
the prototype's roofline of 48 µs. But the reads are spread over 45 visits to 30 to 40 segments. A visit takes the clauses one after
the other, and each starts with a miss on its heap objects and another on its data. That makes an estimated 1,000 misses that do not overlap.

| part of a keyword search | share | in the prototype |
|---|---|---|
| compiling and rewriting the query | 14% | not measured: it gets a parsed structure |
| 190 term lookups | 21% | one 32-byte slot each, which identifies a term by its hash |
| counting, in 22 visits | 23% | the same work, on one flat header for each segment |
| ranking, in 23 steps and 8 small segments | 38% | postings hold their frequency and norm, so scoring reads nothing else |

The prototype also has no real tails, and no new snapshot after each write.

## What failed, and wrong guesses

- I expected about 170 µs from the volume of data alone, and ignored the fixed cost of a visit.
- Taking each step of all lookups in turn through an interface gained little. Java has no prefetch instruction, and a
  load that misses blocks retirement, so only loads that are a few instructions apart overlap. Collecting addresses for one short
  loop (`Prefetcher`) gave the 6% above, where I had expected 20%.
- A short loop that touches the codes before the vector comparison gained nothing, and neither did keeping 16 instead of 64
  matches of a segment from the first pass (three runs each, before the JIT had finished).
- Counting facets by block bounds took 17% of a search with facets. Runs replaced it.
- A run of one kind of search changes the order of the segments, so it does not measure that kind within the mix.
- With several builds in one JVM on a busy machine, the JIT needed over a minute. Until then, facets were 10 times slower
  and other searches 4 to 7 times. A restarted node has such a phase too; its length was not measured.

## Other searches

Medians of three runs, with the default count limit. The last three rows are one run of an earlier build beside slow searches.

| µs | 0.1.0 | now |
|---|---|---|
| no filter, by price; by date | 153; 189 | 68; 41 |
| `ids`; a term on a number | 525; 275 | 153; 152 |
| text by date; two sort keys | 681; 740 | 300; 450 |
| `match_all` | 41 | **63** |
| 1,000 hits by `_doc` | 728 | **1,123** |
| `terminate_after` | 330 | **535** |
| `regexp` with a suffix, on the sellers | 35,472 | 14,995 |
| a phrase of two words | 8,000 | 6,319 |
| seven words; an exact total | 5,481; 3,150 | 2,936; 2,251 |
| `min_score`; no filter, by a keyword | 6,914; 7,013 | 6,501; 2,979 |

`_doc` and `terminate_after` follow `_seq_no`, which a sorted segment scatters, where 0.1.0 had it as its order.

## A growing shard

One shard, with the default count limit, in two JVMs at the same time; medians of three runs. The target of at most 10 times holds
for these kinds. The other searches were not measured at this size.

| µs a search | keywords | by date | by price | facets | geo | later page | seller | fresh | **mix** |
|---|---|---|---|---|---|---|---|---|---|
| 1 million listings | 287 | 64 | 100 | 534 | 252 | 113 | 66 | 598 | **225** |
| 10 million listings | 1,366 | 125 | 353 | 4,448 | 877 | 191 | 136 | 2,835 | **1,155** |

## The tests can fail

`ExecutorEquivalenceTest` passed 20 seeds. Each of these scratch changes failed all three seeds that it ran: skipping the postings
outside a top tier, ranking a scan's documents again after it stopped, and a bound on phrases that is 10% too strict.

## What is left

- Visit the segments in lock step, one clause at a time, so that the misses of different segments overlap.
- Put each posting's norm beside its frequency, and a term's statistics in its slot. Both enlarge the index.
- Skip Lucene's rewrite for plain term queries, and keep a shard's statistics across snapshots.
- Compile the vector kernels when a node starts.

# One executor, with bounds and cancellation

The ranking that this entry describes has since been replaced: see [search-kernel.md](search-kernel.md).

## Problem

Release 0.1.0 ran a search either on arrays or on Lucene's collectors, each with its own ranking, and could
restart it midway. A deadline was checked only between shards, so an expensive search ran on after its timeout.
Ties relied on doc IDs, which [sorted segments](index-format.md) no longer keep in the order of writes.

## Design

`GroupExecutor` runs every search. Lucene evaluates single clauses on the remaining candidates, and compares the
sort keys that the executor lacks. Evaluating a whole query with Lucene is now only the tests' reference.

A set of documents has a span of blocks, so a filter on the first sort field shortens every later pass.

**Cancellation** is bound to the searching thread, and the iterators of `SegmentReader` report to it. The
alternative, Lucene's `ExitableDirectoryReader`, wraps every leaf for each search, and did not stop a leading
wildcard in the test, because the scan runs inside one call of the wrapped iterator.

**`terminate_after`** keeps the lowest sequence numbers, which takes a second pass. Stopping at the first
documents found is 3 times faster, but would differ between copies.

## Method

Ten shards of 170,000 listings from `wulan bench`, after 1.7 million updates, in the same 21 segments for every
variant. Queries never repeat, and each has a price range; *fresh* is a keyword search times a decay, and is not in
the mix. The figures are one thread's CPU time from the compiled request to the ranked hits, without a fetch.

The machine (AMD EPYC, 32 cores) had a load of 60 to 100, and separate JVMs differed by up to 40%. So all variants
ran in one JVM, under separate class loaders, alternating every few dozen searches. That also keeps the processor's
caches cold. Each figure is the median of three runs. Every variant returned the same hits as 0.1.0.

| µs a search | keywords | by date | by price | facets | geo | later page | seller | fresh | **mix** | range of the mix |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.1.0 | 967 | 432 | 808 | 3,033 | 1,306 | 571 | 190 | 14,118 | **1,027** | 1,026 to 1,041 |
| this executor | 752 | 219 | 437 | 2,501 | 778 | 356 | 96 | 1,502 | **741** | 734 to 756 |
| the prototype, on a quieter machine | 198 | 60 | 135 | 673 | 188 | 110 | 17 | 365 | 197 | |

That is 1.4 times 0.1.0, and 9.4 times with a decay. The prototype's kernel was 5.8 times 0.1.0's.

## Each part's own gain

Each row turns off one part and keeps the others.

| without | time, mix | most affected | in the prototype |
|---|---|---|---|
| the order of documents | 3.6x | geo 10x, by price 8.5x | 3.9x |
| score bounds | 1.56x | keywords 2.1x, fresh 2.4x | 2.6x, with the next and the count limit |
| block bounds for ranking, and boxes | 1.23x | geo 2.6x | |
| range codes, and the lookup by value | 1.23x | geo 1.5x, by price 1.4x | 1.9x, with vectors |
| stopping the count at 10,000 | 1.17x | by date 1.6x | 1.2x; 1.4x at 1,200 |
| counting facets by block | 1.09x | facets 1.3x | 1.34x |
| skipping the weak fields of a `dis_max` (one run) | 1.05x | keywords 1.09x | |

## Measured, and not adopted yet

- **The Vector API** for codes: 1.17 times faster on the mix, and 1.4 by price. It needs an incubator module in the
  compiler and on every node, and is very slow until the JIT has compiled it, which would hit a restarted node. The
  format is ready for it. The whole kernel is, for each vector of a block:

      matches |= ShortVector.fromMemorySegment(SPECIES, memory, offset + 2L * index, LITTLE_ENDIAN)
          .sub((short) minCode).compare(VectorOperators.ULE, (short) (maxCode - minCode)).toLong() << index;

- **Huge pages** for the sections' memory: 1.12 times (one run). The store accounts for memory in blocks of 64 KiB,
  which a huge page would exceed.

## What failed, and wrong guesses

- The first version on the new format was slower than 0.1.0, by about 1.3 times. It tested one block at a time, with
  a branch on its bounds, so no two cache misses overlapped. Separate loops for bounds, codes and edges fixed that.
- I planned to defer the column filters to each competitive hit. With a filter that correlates with the sort key,
  that tests a whole segment one document at a time. Running the threshold as one more filter has no such case.
- Scoring a `bool`'s clauses on documents that the `bool` did not match made `field_value_factor` fail on documents
  that a filter beside it had excluded.
- One seed in 36 differed from Lucene in the last bit of a score. Lucene sums a `bool` with `minimum_should_match`
  in another order in a segment where some clauses match nothing. The executor's order is the same in every segment,
  so the reference now gives Lucene a scorer for every clause.
- Small shards gain nothing. On `market`, with shards of 20,000 and repeating queries, the search inside the shards
  costs the same as in 0.1.0 (3,805 against 3,801 samples in one profile). Term lookups take a quarter of it.

## What is left

The profile is flat and mostly cache misses: for keywords, range filters 27%, scoring 29%, term lookups 16% and passes
over bitmaps 20%. The next steps are to split the count limit among the groups, to overlap the term lookups of all
segments, to visit a whole group's blocks in the order of their bounds, and to apply the count limit within one large segment.

Of 33 other searches on the same data, these were over 1.5 times slower than in 0.1.0 (one run, µs):

| search | 0.1.0 | now | cause |
|---|---|---|---|
| no filter, sorted by price | 31 | 325 | reads every block's bounds; 0.1.0 walked a sorted column |
| `match_all`; `ids` | 20; 190 | 107; 406 | ties by `_seq_no`; not examined |
| 1,000 hits by `_doc` | 792 | 4,462 | the sequence numbers are scattered over the blocks |
| `regexp` on a keyword with many terms | 51,135 | 148,672 | reads every term, without shared prefixes |
| `terminate_after` | 324 | 896 | two passes |
| `min_score` | 20,876 | 37,680 | scores twice |
| phrase; no filter, sorted by a keyword | 14,688; 6,532 | 23,262; 9,855 | not examined |

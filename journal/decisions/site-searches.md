# Fuzzy terms, prefixes, rescoring and deep pages

## Problem

The profile `site` adds five kinds of search to the buyers' mix. They are 30% of its searches, and took 70% of the kernel's time on 10 shards of 170,000 listings:

| kind | µs | where the time went |
|---|---|---|
| fuzzy | 17,000 to 19,000 | 88% in Lucene's rewrite for each shard: an automaton scan of about 550 µs for each word and segment, and 1,400 µs to build the automata |
| rescore | 5,300 to 5,700 | a plan and a count for each shard, a heap of 500 objects, and three sorts of `Hit` objects |
| deep page | 3,700 to 3,900 | on one large shard, 55% in the heap of candidates |
| autocomplete | 1,700 to 1,900 | the automaton of the prefix, a union over whole segments, and 570 kB of sets |

All times are one thread's CPU time in `bin/bench-kernel --kinds site --fetch`, on a machine with a load of 40 to 200. Separate runs differed by up to 2x with that load,
so a figure of a separate run is given beside the keyword search of the same run.

## Changes on the shards' own indexes

One run before and one after; keywords took 801 and 704 µs. Each kind uses only the changes in its row, except that rescoring also uses the buffer.

| change | kind | µs, before | after |
|---|---|---|---|
| Signatures of the terms instead of an automaton | fuzzy | 18,785 | 3,982 |
| No automaton for a prefix, a union in the plan's span only, and pooled sets | autocomplete | 1,694 | 829 |
| One plan and one count for all shards, and sorts of primitives | rescore | 5,283 | 3,088 |
| A buffer that is sorted when it is full, instead of a heap | deep page | 3,707 | 2,082 |

**Options for fuzzy terms.** Only the last one was built; the others were estimated.

| option | why not |
|---|---|
| One vocabulary for the node | It needs eviction, and a sort of millions of terms in a search. Shards of real listings share fewer terms than the generated ones. |
| A trie of each dictionary | An estimated 50 µs for a word and 15 bytes for a term, and a tail would have to sort its terms. |
| A set of letters for each term | An estimated 8% of the terms pass it at two edits, and each is a cache miss. |
| **Bit-sliced signatures** | The Levenshtein automaton runs on 64 terms in one long, in plain Java. They take 9 bytes for a term, and a tail appends to them. |

I expected 16 µs for a word in 30,000 terms, and measured about 100. A group of 64 terms is rejected later than one term is, and the words of each position are a cache miss.
The scan is linear in the dictionary, and the signatures cannot tell terms with a long common prefix apart, so a term of over 16 characters keeps the automaton.
The comparison with Lucene found one difference: an empty term has infinite similarities, and its expansion depends on Lucene's pruning. It keeps the automaton too.

## Changes on the shared index

A fuzzy or rescored search first ran on the shards, whose own indexes therefore had to stay merged and cached. Each row is two separate runs.

| change | kind | µs (keywords), before | after |
|---|---|---|---|
| The fetch finds a hit's doc ID, instead of the search for every ranked hit | deep page | 6,911 (1,294) | 2,856 (1,187) |
| One expansion, from which each shard selects its terms and its blended frequency | fuzzy | 5,891 (1,294) | 2,470 (1,187) |
| One pass with a buffer for each shard, and the executor's plans for the stages | rescore | 4,896 (1,187) | 4,945 (1,388) |

The fuzzy expansion must give each shard's scores bit for bit. Lucene's rewrite collapses a clause with one expansion, drops one without any, and merges equal terms, which regroups sums and
products differently in each shard. So the shared index expands only in the shapes of query in which no grouping depends on that.

Rescoring gains only 1.16x relative to keywords, and that is within the noise of separate runs. Its cost is scoring and selecting 500 hits of each shard, which no layout removes.
It is kept because the search no longer reads the shards' indexes.

## Changes to scoring

Two or three builds alternated in one process, on one shard of 1.7 million listings.

| change | kind | µs, before | after |
|---|---|---|---|
| A phrase is bounded by its rarest term, that term's top tier and its lowest frequency, instead of by its first term | `phrase` | 4,353, 5,617 | 1,977, 2,298 |
| A disjunction stops scoring a document that cannot reach the threshold | `long-text` | 2,556, 3,159, 2,549 | 2,216, 2,715, 2,251 |
| | `keywords` | 379, 400, 380 | 384, 397, 380 |
| Documents that lose a tie are neither offered nor recorded | `keywords`, allocation | 64 kB | 31 kB |

The last change, a vector loop for intersections at an offset and batched loads of a decay's values together gave keywords 1.03x to 1.05x and facets 1.04x to 1.08x. That is about what two copies of one build differ by.

## The buyers' mix: what helped little or not at all

On one shard of 1.7 million listings, a keyword search spends 37% on ranking, 13 to 16% on counting, 17% on the fetch, 12% on compiling and 8% on statistics. No method has over 7%.

**Roofline of facets.** A price filter reads the 128 bytes of codes of each block that has a candidate, an estimated 8,000 blocks or 1 MB for a search. On this machine a loop with one scalar load for each block took 32 ns a block
from memory, and the kernel's loop 37 to 41 ns. So the filter is at the memory's limit, about 210 µs of 1,000, and only fewer cache lines would shorten it.

| change | result | commit |
|---|---|---|
| Signed comparisons of codes (22 to 10 ns a cached block on AVX-512, 9 to 7 on AVX2), and values instead of codes for sparse sets | mix 0.99x, 0.98x and 1.01x | "Shorten the loops on codes, listed blocks and posting lists" |
| With that, lists of blocks that are compacted while they are filtered, and a decoder of postings without a loop for each bucket | mix 1.00x, 1.02x and 1.05x; on the shared index with AVX2 1.04x, 1.05x and 1.04x, and facets 1.11x, 1.09x and 1.04x. Kept after those runs | the same |
| The fetch finds its hits' doc IDs in lock step, on the shared index | mix 1.02x, 1.03x and 1.01x; a seller's page 1.20x, 1.45x and 0.96x. Kept, although the mix does not resolve it | "Find the doc IDs of a page's hits in lock step" |
| Facets in windows of 2,048 blocks, so that the range facet finds the filter's codes cached | facets 0.92x, 0.91x and 0.91x, with keywords at 0.96x in the same build. Reverted | "Aggregate facets in windows" |
| Codes of 8 bits | Not built. Within a category an estimated 2.4% of the documents have the code of a bound, so a dense block would read 2.5 lines instead of 2. | |

A wrong guess: I took the kernel for memory-bound everywhere, and a search that ran twice in a row took almost as long the second time. Its working set is larger than the L2 cache, and the L3 cache was shared with other work.

## Result

The builds alternated in one process on 10 shards, with the fetch and a count limit of 1,200, at a load of 100 to 250. The first build precedes this work and the shared index; the second has both. Medians of three runs, in µs:

| | keywords | facets | fresh | autocomplete | fuzzy | collapse | rescore | deep page | mix | **site** | site, kB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| before | 831 | 1,363 | 1,288 | 1,929 | 18,714 | 855 | 5,192 | 3,354 | 677 | **1,855** | 384 |
| after | 877 | 1,228 | 1,235 | 1,027 | 1,572 | 1,069 | 3,309 | 2,680 | 672 | **927** | 143 |

`site` gains 1.89x, 2.00x and 2.00x, and 1.98x, 1.92x and 1.97x with `-XX:UseAVX=2` before the last change. The target was 3x. The buyers' mix did not gain in these runs, and a collapsed search lost 20%:
with 10 shards, what the shared index saves in segments it spends on each shard's document frequencies and on finding the hits in their shards.

## The tests can fail

Each of these scratch changes failed its test: an automaton without one of its transpositions (`TermExpansionTest`), a term that every shard expands to once one does, and the highest instead of the lowest
threshold of the shards' windows (both `SharedIndexTest`).

## What is left

- Each shard's document frequencies take 17 to 19% of a keyword search on the shared index.
- Reading the records of the fetched hits takes 10%. Each is a chain of cache misses, which the 20 hits of a page could overlap.
- Compiling takes 12%, in parts of at most 3%. It was not changed, apart from prefixes.
- A query that ties on its best score still scores every tied document of every shard, although only the shard with the highest weight can win.
- The count of a keyword search without a category finds about three times its limit, because its last window lands in the category of the word.

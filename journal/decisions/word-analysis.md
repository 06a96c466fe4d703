# Analyzing text word by word

## Problem

The target was a bulk load three times as fast as OpenSearch's, with the sample listings' mapping. It indexes a title five
times, with two stemming analyzers and edge n-grams. Both systems run the same Lucene analyzers, so the ratio was 1.2.

A load of 1 million listings (4 shards, no replica, two cold nodes with 1 GB on 4 shared cores) took 298 µs of CPU for each.
Of that, 33 µs was analysis, including 4 µs in the constructor of `HTMLStripCharFilter`; 5 µs was `Analyzer.normalize`, which
builds a token stream for each call; and 27 µs was adding the tokens to the tail.

## Options

| option | verdict |
|---|---|
| Our own tokenizer and filters on UTF-8 | The fastest, but a second copy of every rule, and queries would have to agree with it |
| Analyze on the primary, and send tokens | Saves only the replica's share, and doubles the size of an operation |
| A column overlay, so that a price update analyzes nothing | Built and dropped: it slows searches by more than it saves |
| **Split at whitespace, and cache Lucene's tokens for each word** | Chosen. Lucene still decides every token. |

The split is exact if the tokenizer ends every token at a space, and each filter looks at one token. Other chains (synonyms,
shingles, `unique`), a text on which a character filter can act, and a text with a word of over 64 bytes go through Lucene whole.
With only `lowercase` and `asciifolding`, a word of ASCII letters and digits skips the cache too, because a lookup costs more than
lowercasing it.

## Each change by itself

µs of CPU for each loaded listing, from the profiles of one load each. The machine's speed varied by about 20% between loads.

| change | before | after |
|---|---|---|
| The word cache, and no character filter for a text without a trigger character | 33 | 27 |
| Loading the cache entries of all words first, so that their misses overlap | 14 of those | 6 |
| Normalizing ASCII without a token stream | 5.4 | 1.4 |
| No walk for the cost estimate of a short source | 4.5 | 0 |
| Two-word keys in the tail's dictionary: no byte loop to hash, copy or compare a term | 7.9 | 4.2 |
| Scanning bodies and JSON strings eight bytes at a time | 2.8 | 1.2 |
| All of these: the threads that validate and index | 131 | 88 |

## Wrong guesses

- **The cache alone gained almost nothing.** A lookup is two dependent cache misses, 150 ns on this machine, and Lucene needs about
  as long for an ordinary word. It pays only since the misses overlap.
- **An n-gram filter after a stop filter cannot be split.** Its `end()` overwrites the position increment of removed tokens.
- **Lucene's generated scanners drop a text that ends in an unpaired high surrogate**, as a title does that was cut inside an
  emoji. The comparison with random texts found it. Such a text now goes through Lucene whole, so that indexing, `_analyze` and
  highlighting agree.

## What is left

The target is missed. Loads of the two systems alternated on 4 cores of a machine whose load varied between 15 and 200:

| | seconds | CPU s, with the compiler |
|---|---|---|
| before these changes; OpenSearch 3.5 after it | 76; 95 | 298; 324 |
| with them, at a similar load of the machine | 64 | 248 |
| with them, OpenSearch, and with them again, on a saturated machine | 76; 133; 97 | 286; 432; 292 |

That is 1.4 to 1.7 times OpenSearch's speed, from 1.25.
Of 248 µs, 52 are the JIT compiler, which OpenSearch needs too; 71 are flushes and merges; 48 are analysis and the tail; 15 are the two parses;
and 25 are HTTP, the WAL and the loops. A third of OpenSearch's 323 µs is 108, which leaves 56 beside the compiler. That needs a
load that writes each segment once, without a tail that can be searched meanwhile.

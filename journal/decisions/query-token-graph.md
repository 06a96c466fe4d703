# The token graph of full-text queries

## Problem

Full-text queries were built by Lucene's `QueryBuilder`, as in OpenSearch. Three faults came from it.

- It takes every token with a position length above 1 for an alternative. With a `shingle` filter,
  `lipat murah` matched only as a phrase, and 16 words exceeded the clause limit.
- A stop filter after `synonym_graph` removes edges of the graph. With the rule `ac, di ruang dingin`, the
  second alternative loses its first edge and becomes unreachable. The phrase `hp dan tas` lost its gap.
- `SpanNearQuery` tries only the shortest span of each clause but the first. With `rice, rice cooker`, the
  phrase `jual rice cooker baru` missed its own text.

OpenSearch 3.5 has the last two faults as well, so a comparison with it could not find them. The property that
did is that a phrase finds the document that has it word for word (`PhrasesTest`).

## Options

1. Infer the removed edges from the remaining ones. Rejected on paper, because it is ambiguous. The rule
   `di ruang, ke sana` without its stop words leaves the edges 1 to 3 and 2 to 3. So does a stop word that is followed by
   the alternatives `ruang` and `di sana`.
2. Analyze twice, with and without the stop filter. The positions of the two results differ as soon as a
   synonym filter follows the stop filter.
3. Keep each removed token as a placeholder, in a variant of the analyzer that only queries use. Chosen. Indexed
   data and `_analyze` do not change, and a chain without synonyms or `word_delimiter_graph` needs no variant.

A placeholder would change the output of `shingle`, `unique`, `fingerprint` and `limit`, so filters before those
still remove tokens.

Lucene's synonym filters also drop the gap of a stop word that precedes a match. For phrases, placeholders
therefore pass through the synonym filter, unless the index analyzer has the same order of filters and its
documents lack the gap too.

For the third fault, one phrase for each combination of alternatives is exact, but exponential, and its scores
differ from OpenSearch's. Nesting the spans to the right makes each set of alternatives a first clause. The size stays
linear and the scores stay equal. Phrases with `slop` do use the combinations, as OpenSearch does, because spans
cannot share one slop between nesting levels.

Nesting alone was not enough. With `kipas, ruang di genggam`, the phrase `ruang kipas genggam` missed its own text: the
longer alternative matches around the shorter one, and advances the next clause too far. Such phrases use the
combinations too, as long as those fit the clause limit. So do phrases in which a whole alternative is a stop word.

## Result

`DifferentialTest` now has a field for each type of analysis component. Its first runs, of about 30,000 searches,
found three more faults: `truncate` did not apply to prefixes, `asciifolding` with `preserve_original` made a prefix
query fail with a 500, and `minimum_should_match` counted the prefixes of one position separately.

## A wrong guess

The `plain` highlighter split fragments elsewhere than OpenSearch's, which looked like a difference between the
Lucene versions. The cause was state: `SimpleSpanFragmenter` keeps the end of the last phrase from one value to the
next, and the two products highlight hits in different orders. Each value now has its own fragmenter.

The `unified` highlighter chose other fragments for some queries with regular expressions. The first guess was the
hash order in which Lucene lists patterns. In 400 random searches, the 10 that differed all had one expression twice:
the highlighter identifies a pattern by its text, and ours printed the identity of its automaton.

## The `unique` filter and existing indices

Release 0.1.0 left a gap for each word that `unique` removed, and OpenSearch leaves none. Changing the filter alone would
have made the phrase `jual mobil jual murah` miss the documents that were indexed with the gap. The segment migration
copies postings, and analyzing again would leave those misses until it ends. Searching for both forms would add wrong hits to
new indices. So an index records its `analysisVersion` and keeps it: old indices answer as before, and new ones as OpenSearch.

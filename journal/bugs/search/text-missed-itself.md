# A text missed itself in chains with synonyms (B102, B103)

**Found by** the tester who replayed public bug reports, in eight chains.

**Cause.** In B102, `word_delimiter` and `flatten_graph` treat the placeholder of a stop word differently from the gap that the index sees. In B103, a filter after
a synonym filter read its graph as a sequence, or the index had the graph's node numbers as positions. Each earlier fix had repaired one combination.

**Fix.** Filters before `word_delimiter`, `flatten_graph` and `common_grams` leave gaps, as at index time, and `unique` with `only_on_same_position` no longer prevents
placeholders. For every other chain, the query is compared with the text's indexed terms: see `journal/decisions/own-text-alternative.md`, which has the cost.

**Test.** `OwnTextTest`: the eight chains, and random chains.

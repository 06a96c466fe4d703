# Suggesters scan the dictionary without building automata

## Problem

Four of seven shop applications that were tried use the `term` or `phrase` suggester. They must give OpenSearch's options, never suggest the word
of a deleted or hidden listing, and be twice as fast.

## Options

| option | result |
|---|---|
| Lucene's `DirectSpellChecker` on the shard's reader | Not chosen. It builds Levenshtein automata twice for each word and shard, as in OpenSearch, and takes its shares from `maxDoc`, which includes deleted documents. It is the oracle of a property test. |
| A bit-parallel simulation of the nondeterministic automaton | Chosen first. A state is six longs, and the shared-prefix table of a sealed dictionary rejects most terms without reading them. It limits a word to 62 characters. |
| The matcher of fuzzy queries, on the dictionary's signatures | It replaced that simulation, because both found the same terms. The kind `suggest` of `bin/bench-kernel` takes 1,592 to 1,911 µs against 3,032 to 3,869, in three alternating runs. |
| One dictionary for all shards of a node | Not built. It would give better corrections than OpenSearch, but other ones, and they would depend on the placement of the shards. |

The phrase model needs the occurrences of a term in live documents, which no statistic has. A segment with deletions reads the term's postings, unless each document has it once.

A `collate` template is parsed once, on the coordinator, with its placeholder in the query's strings. So the engine needs no parser, and a suggestion cannot change the structure of the query.

Through HTTP on 1 million listings, the `term` suggester is 4.0 times as fast as OpenSearch's, and the `phrase` suggester 4.7 times.

## Wrong guesses

All of these were found by comparing recorded responses.

- The default of `max_errors` is 0.5, although the manuals say 1.
- The built-in `shingle` filter does not set `gram_size`; only a configured one does.
- `separator` joins the words that are looked up, but the returned text always has spaces.
- If two generators find one word, the later one's score counts.

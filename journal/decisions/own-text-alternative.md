# A text finds itself in every chain

## Problem

The promise that no synonym makes a query miss its own text was kept by one repair for each known combination of filters. Testers found eight more combinations
in an hour. Most of Lucene's filters read a token graph as a sequence, and an index stores no position lengths, so no repair of the graph covers all chains.

## Options

| option | result |
|---|---|
| Refuse the chains that fail | Existing indices stay wrong, and definitions that OpenSearch accepts become a 400. Not needed, because the chosen option holds in every chain. |
| Always add the index analyzer's query with the boost 0 | Rejected on paper. Every query with a synonym doubles, loses the kernel's plans for plain terms, and defeats rules such as `tv => television`. |
| One alternative for the whole text | Rejected on paper. `query_string` regroups the clauses of a text and `minimum_should_match` counts them, so the number of clauses must stay. |
| Run the query on a `MemoryIndex` of the text | Rejected on paper. It is exact, but rewrites fuzzy and blended queries, which share state within a search. |
| **Compare the graph with the indexed terms, and widen only what misses** | Chosen. |

`IndexedText` analyzes the text with the index analyzer. A clause that this document does not satisfy also accepts the document's terms at the clause's offsets,
with the boost 0. If it has no term there, the word is a stop word of the index, and the clause is optional. A phrase that misses gets the indexed phrase as a scored alternative.
A query that already finds its text is unchanged, with OpenSearch's scores.

Two misses are what the mapping asks for, and stay: analyzers whose terms differ even without synonyms, and a rule that replaces a word on one side only.

## Result

`OwnTextTest` found no miss in 1,500 random chains of up to five filters, with up to 12 texts and 9 kinds of query each. It runs 120 chains by default, and fails on 0.4.0.

The cost is one more analysis of a text in which a synonym has matched or a stop word was removed. Compiling a `match` of three words took this much CPU time,
in three alternating runs on a busy machine:

| text | 0.4.0 | comparing every text | now |
|---|---|---|---|
| no synonym matches | 3.1 to 3.5 µs | 6.2 to 7.5 µs | 4.0 to 4.3 µs |
| two synonyms match | 10 to 14 µs | 17 to 19 µs | 16 to 20 µs |

A second property uses the search analyzer without its synonyms as the reference. Over 1,200 chains, it found the text inside every longer document that the reference found.
Its only extra hits came from the type `synonym`, which puts the further words of a synonym beside the text's next words, as in OpenSearch.

## Phrases that start inside a synonym

The comparison knows the text, but not the words around it in a document. With a synonym of several words in the *index* analyzer, a longer alternative moves the words after it,
so `phone case` missed "cell phone case".

| option | result |
|---|---|
| Refuse `synonym_graph` in the index analyzer of a new index | Rejected on paper. It is the usual way to index synonyms, and existing indices stay wrong. |
| A slop, or a gap for each possible shift | Rejected on paper. `phone case` would find "phone and case". |
| Index each shorter alternative again, aligned with the synonym's end | Rejected on paper. It changes term frequencies and so every score, and helps only new indices. |
| **Analyze the text after the first words of each synonym that it can continue** | Chosen. The added phrase has those words, so it adds no wrong hit, and it needs no reindex. |

Every phrase of 60 generated titles finds its title in six chains. Alternatives start at one position, so a phrase that only ends inside a synonym needed no change there.

## What it does not cover

In a chain that garbles the graph, the synonyms themselves can be missed, as in OpenSearch. The synonyms of a `multiplexer` have no table of prefixes.

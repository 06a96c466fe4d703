# Saved searches: indexed requirements, and signatures against mapping changes

**Problem.** A site has up to 10 million saved searches and 25 new listings a second. OpenSearch's percolator took 69 ms for a listing against 50,000.
An alert must agree with a search, and a mapping change must not disable a saved search silently.

## Candidates

| option | result |
|---|---|
| One required term for each search, as in a classic percolator | Not built. The best term is often the category, which leaves a twentieth of all searches to verify. |
| All terms with a minimum match count, as in OpenSearch | Not built. A count cannot tell two words of one clause from one word of each, and a radius gives no term. |
| Up to six clauses, each a set of hashes in a field of its own, and a column for each bound | Chosen. The first clause leads, the others are bit sets, and the bounds are read only for the survivors. |

A range or a radius also gives a clause on the presence of its field, so that a search with nothing else has a lead. At first that clause was always indexed.
Its postings list most searches, and reading postings took 30% of the CPU time. It is now indexed only as the first clause; reading and testing candidates fell from 42% to 18%.

Every candidate is verified by parsing its JSON, compiling it and running it on an index of the listing. The JSON is in a column, so a verification reads no source, and works in a shared index.
Storing the parsed query would save a sixth of the time, but would make the query records a stored format.

The first profile had 50% of the time in Lucene's `createComponentPredicate`, which builds a grid for each radius. `ColumnQuery` created Lucene's weight even where the executor's
own filter then ran. That weight is now created on first use.

## Mapping changes

The requirements come from the compiled query, so they depend on search analyzers, field aliases, patterns and the default field.

| option | result |
|---|---|
| Refuse such changes on an index with a `percolator` | A site could never update its synonyms. |
| One signature for the whole mapping | Each new attribute would make all searches candidates, which is 250 s of CPU time for a listing at 10 million. |
| A signature for each field that the compiler looks up, and one for all fields | Chosen. A search whose signature is not current is a candidate for every listing until it is written again. |

The lookups are recorded by a subclass of the schema, so no list of query types has to be maintained. A range with `now` is not extracted.

## Against OpenSearch 3.5

`recorded-percolator.json` has its responses. Two requests were left out because OpenSearch is wrong: it ignores `boost`, and `exists` missed the five searches of which it had indexed no term.
At 1 million searches the CPU time was 30 to 34 ms against 1,113 to 1,254 ms. The generated searches match a listing with a probability of 0.027%; the findings for 0.3.0 had 0.15%.
At 10 million searches and 25 listings/s on 12 cores, the median was 147 to 204 ms, but the p99 2.0 to 2.6 s against a target of 1 s. A popular listing probably has tens of thousands of matches, whose pages run one after another; that was not profiled.
A sixth of the remaining time parses and compiles each match a second time, for its slots in the fetch phase.

# A percolation built a schema for each set of unmapped fields

**Found by** an independent test of [separate dynamic types](listings-shared-their-dynamic-types.md), which caused it. 1,000 listings with subsets of 10 unmapped attributes took 57 s against 200 saved searches without fields, and were a 429 on an index with 300 fields.

**Cause.** Each distinct set of fields had its own schema and heap index, and each such saved search was compiled for each, although no types disagreed.

**Fix.** Listings share a schema if their dynamic fields have the same set of definitions and no conflict, up to 256 fields. Merging all compatible listings would be wrong, because a text field of another listing keeps a stop word required.
A saved search uses the shared schema if each of its names and patterns finds the same definitions in all listings of the group. Otherwise, and with a script, a `minimum_should_match` or a request error, the groups of exact sets are built on demand.

**Second fix.** A saved search with a script first runs once on all listings, and records each name that it looks up. That result stands if none of them is an unmapped field of a listing. The minimum of a `match` or `multi_match` counts words, not fields, so it uses the shared schema too.

**Still open.** The minimum of a query string counts the fields of a pattern, and a script can test for any field. Such a saved search really differs for each set of fields, and costs what separate percolations would. `searchesListingsTogetherWithTheMinimumOfAQueryString` is expected to fail.

**Cost.** The remaining saved searches keep the earlier cost. Highlighting builds the schema of each matched listing anew (not measured).

**Tests.** In `PercolatorTest`: `searchesListingsWithDifferentFieldsOfOneTypeTogether` and `matchesListingsWithSubsetsOfFieldsAsIfEachWereAlone`.

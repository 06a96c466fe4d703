# A refined facet counted other documents than the hits

**Found by** an independent test of facets. Under writes, 20 to 112 of 500 responses had a facet that did not add up to
`hits.total`. With a boosted `function_score` and `min_score`, a facet had 800 of 2,400 documents without any write.

**Cause.** A refinement searched new readers for aggregations alone, and kept the first round's hits and total. Without hits
it ran unscored, which drops the boost that `min_score` depends on. The aggregations of a collapsed search ran unscored too.

**Fix.** A refinement repeats the whole search, and the response comes from the last round alone. Each round's result carries its
own proof of exactness, so nothing of an earlier round is needed. Aggregations are scored whenever the hits are.

Keeping the first round's readers was rejected. Every search with a facet would pin its tail segments, which is what
exhausted the heap under overload, and a reader that has expired or whose node has failed needs this repetition anyway.

**Cost.** A refinement ranks and fetches the page again. It no longer holds the results of earlier rounds.

**Tests.** `SearchConsistencyTest.countsTheSameDocumentsInTheTotalAndInARefinedFacet` and
`SearchCompletenessTest.aggregatesTheMatchesOfABoostedMinimumScore`.

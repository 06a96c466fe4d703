# Two blending clauses shared one frequency under `dfs_query_then_fetch`

**Found by** an independent test of the [previous fix](blended-global-statistics.md). Beside a `cross_fields` clause, the best hit of a fuzzy clause scored 0.04 instead of 1.65.
Of 300 random pairs of clauses, 20 differed from the sum of their clauses; now none does.

**Cause.** The global statistics had one blended entry for each term, with the largest frequency.

**Fix.** The entry's key includes a hash of the clause, and Lucene does not merge terms with different hashes. The hash of a `cross_fields` clause
covers the field patterns of the request, not the mapped fields, so that indices with different fields still score alike.
A search without global statistics computes no hash, and merges clauses as before.

**Cost.** Such a search sends two entries for each blended term, and one more for each clause that blends it. Equal expansions of two clauses count twice towards its clause limit. No record changes.

**Test.** `BlendedStatisticsTest`.

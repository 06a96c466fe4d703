# A fuzzy clause lowered the score of an exact one under `dfs_query_then_fetch`

**Found by** `DifferentialTest` with the seeds 116 and 125. Beside a fuzzy or `cross_fields` clause with the same term, a rare term scored like a common one, for example 0.11 instead of 0.70.

**Cause.** Those clauses score a term with a blended document frequency. The global statistics had one entry for each term, with the larger of the two frequencies.
OpenSearch also has one entry, and keeps the last.

**Fix.** The entry holds the term's own frequency, and a second entry holds what blending adds. No record changes.

**Cost.** Such a search sends two entries for each blended term. During a rolling upgrade, a node of 0.2.0 ignores the second one, so its blended terms can score higher.

**Test.** `BlendedStatisticsTest`.

**Other differences.** The same runs, and comparisons of `exists`, mapping changes and `scaled_float` histograms, found cases in which OpenSearch is the less exact or the less strict.
They are listed in [Queries](../../../docs/reference/queries.md) and [Documents](../../../docs/reference/documents.md#differences-from-opensearch). The most frequent is the order of fuzzy highlights, whose score differences OpenSearch rounds to integers.

**Later.** This fix was incomplete for [two blending clauses](two-blending-clauses.md), and its cost in a [rolling upgrade](blended-statistics-in-a-mixed-cluster.md) has been removed.

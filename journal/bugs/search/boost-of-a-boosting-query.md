# The boost of a `boosting` query changed its matches

**Found by** `DifferentialTest` with other seeds. With a `function_score` as the `positive` clause, a `boost` on `boosting` let documents below `min_score` match,
and had no effect with `boost_mode: replace`. Under a field sort, the `function_score` lost its own boost, and so its matches.

**Cause.** `boosting` is compiled as a `function_score`, which passes its boost to its clause. Lucene's query for `boosting` multiplies the result instead.

**Fix.** A `positive` clause whose scores are not proportional to its boost is wrapped in Lucene's `FunctionScoreQuery`. The executor also dropped such boosts
inside `dis_max`, `nested` and another `function_score` when it needed no scores, and now leaves those clauses to Lucene.

An independent test of the fix found that the outermost boost was still dropped without scores, as in OpenSearch: a delete by query deleted 7 documents
where the search showed 3. The compiler now moves the boosts inside each `function_score` of a query that has a `min_score`. The random searches of
`DifferentialTest` set `track_scores` for such queries, because OpenSearch otherwise contradicts itself.

**Cost.** Lucene evaluates such a clause instead of the executor. Other `boosting` queries are unchanged.

**Test.** The scenario "function_score inside boosting" of `SearchCasesTest`, which `DifferentialTest` also runs on OpenSearch.

`DifferentialTest` now also ranks a shard of 20,000 documents. Its only differences were a `negative_boost` that OpenSearch omits when
`track_total_hits` is limited. The first guess, its query cache, was wrong.

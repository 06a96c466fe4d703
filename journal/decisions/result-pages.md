# Result pages and hybrid search as several rankings on one reader

## Problem

An adoption trial found that a page with one hit for each seller could be neither rescored nor continued by a cursor, and that promoted hits and hybrid search were missing.
All three need more than one ranked list, or knowledge of the hits before the page. The target was at most twice the cost of the plain search.

## Where the lists are combined

| option | verdict |
|---|---|
| One subsearch for each list, as for `inner_hits` | Not built. It doubles the messages. The lists would come from different readers, so an edited listing would have two sequence numbers and appear twice, and a shard could fail in only one list. |
| A collector of several lists in the executor | Not built. The lists have different queries, so they share little work, and each ranker would need a variant. |
| A decorator of `NodeSearcher` | Not built. It would silently drop each default method that the interface gains. |
| **Plain searches on the same readers, in one request to each node** | Chosen. `Rankings` derives them, and `ComposedSearch` runs them. Shard accounting, alias filters, hedging and the fetch are unchanged. |

The index of a hit's ranking is a last sort value, which the comparator ignores. A node puts the hits of its own version of the page first, so the usual quota fetches them without a second round.

## The cursor

Whether a hit after the cursor is shown depends on all hits before it.

| option | verdict |
|---|---|
| The seen sellers and promoted IDs in the token | Not built. The token grows with each page. |
| Candidates after the cursor, then a query of their sellers before it | Not built. It takes two rounds or more, and a rescored or fused score cannot be computed for a subset. |
| **Rank from the first hit, and skip to the position** | Chosen. It is the same for sorts, rescoring and fusion. The cost and the limit are those of `from`, but writes do not shift the page. |

The token has the depth as an estimate, so a page takes one round. `search_after` has no depth, and its values need the engine's conversion, so a further ranking finds the first hit after it.
Its second page took 2.3 to 2.4 times the latency of the plain first page.

A promoted hit counts toward its seller's limit. A hit with N better ones of its seller in its own ranking can then never be shown, so a node can apply the limit to each ranking by itself.

## Rescoring

A plain search rescores the best `max(window_size, from + size)` hits of a shard, so its order can depend on the page. Repeating the pass without the full groups, as a collapse does, would move the window.
`RescoredRanking` therefore fixes the windows, and ranks the other matches only if the last score of a full window can reach the page. Their `query_weight` is a `function_score`, not a later
multiplication, because a weight of 0 or a rounding makes scores tie, and the tie order must be the same on each page.

## Fusion

OpenSearch takes `pagination_depth` hits from each shard. With 100 shards and a depth of 100, that is 10,000 hits for each query, and the result depends on the shard count. Here the depth is global.
OpenSearch's `neural-search` plugin was not available, so the formulas follow its documentation and are checked against computed values, not against its responses.

The total and the aggregations of a hybrid search need the union of its queries, which is one more search. A `knn` query is then evaluated twice. Sharing the compiled queries would avoid that; it is not built.

A stored pipeline is a kind of `Template`, which gave it the snapshots, the size limit and the repeat detection of templates without a new state record.

## Cost

The figures are the nodes' CPU time for a page with 2 hits of a seller and 3 promoted hits, divided by that of the plain search. The kinds alternated every 150 requests. The machine was overloaded and the
JIT compilers had not finished, so only the ratios mean anything, and runs differ by up to 0.7.

| build and cluster | keywords | page 5 | rescore | facets | newest |
|---|---|---|---|---|---|
| first version; 2 nodes, 4 shards, 500,000 listings; two runs | 1.49, 1.64 | 1.43, 1.96 | 1.34, 1.26 | 1.46, 1.50 | 1.49, 1.63 |
| final; 6 nodes, 12 shards, 300,000 listings; three runs | 1.44, 1.60, 1.72 | 1.73, 1.56, 1.64 | 1.59, 1.49, 1.50 | 1.52, 1.60, 1.47 | 1.65, 1.65, 1.70 |
| final; 1 node, 4 shards, 800,000 listings; three runs | 1.63, 1.33, 1.99 | 1.86, 2.03, 1.68 | 1.30, 1.37, 1.25 | 1.64, 1.24, 1.54 | 1.87, 2.59, 2.20 |

The target is missed for the newest listings on one node. That plain search is the cheapest, and its promoted query sorts the same category by another field. The latencies are in `docs/measurements/feature-timings.md`.
A collapse alone took 1.2 to 1.4 times the CPU time of the plain keyword search in those runs, so it is the next thing to profile.

Two changes lie between the builds. Their gains were not measured by themselves.

- A profile of page 5 had 26% in the collapse, which ranked four hits for each requested one. Its first pass now ranks a quarter more, plus 24, and fewer with a higher limit.
- Each node ranked the whole depth, while a plain page ranks a binomial share. The organic rankings now use that quota. The promoted one does not: its query is often a filter, whose tied hits all come from the first shard.

The floor is the plain search plus the promoted query, so an expensive promoted query exceeds the target by itself.

## The tests can fail

`ResultPageModelTest` compares random searches with a brute-force list; 700 seeds passed. Without the matches outside the rescore windows, 48 of its 120 seeds failed. Without the second query of a node whose share was too
small, only one did, so that case got a test of its own.

`search_after` with `collapse` first worked with any sort. The conformance suite requires OpenSearch's 400 for a sort on another field, so that case is refused again, and names the `cursor`.

# Five kinds of search state were in no budget (L4, L5, L7, L8, L12)

**Found by** a test of the limits of a node.

**How it showed.** Each ended a node of 256 MB to 1 GB with `OutOfMemoryError`. [The heap guard](../../decisions/heap-guard.md) now stops them, and each is counted too, so that the guard stays the exception.

| bug | cause | fix | outcome of its trigger |
|---|---|---|---|
| L4 | Each scored clause kept 8 bytes for each match of a segment. | `LuceneMatcher` reserves its arrays as they grow. | 429 |
| L5 | A search kept one compiled query for each index. | `terms` queries reserve their values, and a search drops its compiled queries once they exceed 2 MB. | 4 of 4 succeed |
| L7 | Each scroll kept its own bit sets of live documents. | `ReaderContexts` reserves them, once for equal readers. | 429 |
| L8 | A hybrid search kept each ranking, with collapse keys, while it ran the next. | `Collapser` reserves each kept hit, and `ComposedSearch` each finished ranking. | 14 of 48 succeed, and the rest get a 429 |
| L12 | `_termvectors` counted tokens but not their bytes, and ran as no task. | The analysis is a task that reserves each term and the source's tree. | 429 |

**Cost.** Such requests are a 429. A search of many indices with a large query can compile it twice. A scroll counts one bit for each document of a segment with deletions, also if an
earlier scroll shares those bits.

**Tests.** `SearchMemoryApiTest.countsTheScoresThatEachClauseKeeps`, `countsTheValuesOfTermsQueries` and `countsTheTermsOfTermVectors`; `SearchMemoryTest.countsTheReadersOfOpenScrollsUntilTheyEnd`;
`SearchMemoryApiTest.countsCollapseKeysAndFinishedRankingsWhileASearchRuns`. Only the reproduction on a real heap shows the dropping of compiled queries.

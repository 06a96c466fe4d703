# Small requests exhausted the heap

**Found by** an independent stress test, which ended a node of 512 MB with each of fourteen kinds of request.

**Cause.** The budget counted what a request sends and what it returns, but not what it builds in between or leaves behind.

**Fix.** `TaskMemory` is an account that is bound to the thread of a search or an analysis, so any code can count an allocation
before it makes it.

| request | what is counted or bounded now |
|---|---|
| open scrolls | the retained search |
| deep pages, long sort values, a long `missing` | the candidates of a sort, and the keywords of hits and buckets; the hits of shards are merged one shard at a time |
| `multi_match`, `more_like_this`, a `match` with many long tokens | the terms of the compiled query |
| `_analyze` | the tokens of all stages |
| highlights | the sum over a hit's fields |
| an invalid value on many shards | each shard's reason is cut to 2,048 characters |
| `GET /_mapping` | one index is rendered at a time |
| the token filter `pattern_replace` | its growth, like that of a character filter |

**Cost.** These requests get a 429 or a 400. Lucene's comparators have no hook, so the candidates of a sort are estimated from
every sixteenth one while its queue fills.

**Tests.** `SearchMemoryApiTest`, `SearchMemoryTest` and `CharFilterCostTest`.

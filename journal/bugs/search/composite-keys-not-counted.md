# A `composite` aggregation exhausted the heap

**Found by** an independent test of the memory limits of searches.

**How it showed.** One request with 30 sources and `size` 60,000 ended a node of 256 MB.

**Cause.** The collector reserved a fixed amount for each key, without the length of its strings.

**Fix.** A key reserves its strings while it is kept.

**Cost.** Such a request is a 429.

The same test showed a cost of counting sort and collapse keywords toward `http.max_response_size`: on that heap, 70,000 top hits, whose response has 12 MB, are now a 400, because the limit applies
to their estimated heap. Leaving out only what ranks the hits changed nothing. That cost stays, since the keywords are what exhausted the heap.

**Test.** `SearchMemoryApiTest.countsTheKeysOfACompositeAggregation`.

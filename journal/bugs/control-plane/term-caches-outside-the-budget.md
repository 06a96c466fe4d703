# The term caches were outside the memory budget

**Found by** a code review. The caches of aggregations can take an eighth of the heap, beside the 70% of requests and the 20% of writes.

**Fix.** Their size counts toward `node.max_reserved_memory` whenever a search has added to them.

**Cost.** A node with full caches has that much less for requests.

**Test.** `TermCacheMemoryTest`.

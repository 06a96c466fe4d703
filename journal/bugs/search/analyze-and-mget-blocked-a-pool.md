# `_analyze` and `_mget` requests blocked a thread pool for minutes

**Found by** an independent tester. Release 0.4.0 has both.

**How it showed.** Two `_analyze` requests with 200 character filters and 200,000 empty texts stopped all searches of a node. Two `_mget` requests with 2,000 wildcards for each item stopped its large requests. Both ran on after their clients had left.

**Cause.** The limits of analysis count tokens and the steps of patterns, and these texts had neither. The time of a source filter is the product of its patterns and the keys. Neither request checked for cancellation.

**Fix.** `AnalysisReport` refuses a request whose texts times its stages exceed 50 million characters. A source filter has at most 256 wildcards. An `_analyze` whose client has left does not start, and an `_mget` stops at its next item.

**Cost.** Those two limits. An `_analyze` at the limit is estimated to take one or two seconds, and up to 64 of them can still queue in the search pool.

**Tests.** The cases of `_analyze` and `_source_excludes` in `EndpointLimitsTest` send these requests, but assert no time. `SourceFilterTest` and `AnalyzeWorkTest` assert the limits.

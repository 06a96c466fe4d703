# Searches outlasted their timeout

**Found by** independent tests of stress and of facets. A `collapse` with `inner_hits` and `timeout=200ms` took up to 24 s, and
2,000 `include` patterns kept a thread busy long after the response.

**Cause.** Each search of a group and each refinement got its own extra time, and compiling never checked the deadline.

**Fix.** All groups share one deadline, after which the response has `timed_out: true` and the groups so far. No refinement starts
after the extra time. Compiling an aggregation or a query checks the deadline. Searches of groups that are still running at
the response now release their memory, and finished ones are no longer kept.

**Cost.** None beyond the partial responses.

**Test.** `SearchTimeoutTest`.

# Lists of wildcard patterns blocked the HTTP loop, the master or a pool

**Found by** an independent tester, on an index with 2,000 aliases and 990 fields. Release 0.4.0 has it too.

**How it showed.** An `_msearch` header with 1,000 patterns of 1,000 `*`, or with 300,000 short patterns, stopped all HTTP for over 15 s, and so did a `filter_path` of 3,000 `**.*.`.
Such lists in an alias removal blocked the master, in `_field_caps` the request pool, in a search the search pool beyond its `timeout`, and in a saved search the shard's writes.

**Cause.** Each pattern is compared with each name, and only `_source` had a limit. `FilterPath` also hashed the rest of each path for each key.

**Fix.**

- `WildcardLimits` allows 1,024 wildcards in a list, 10,000 in the lists of one request that has no deadline for them, and 1,024 characters in a pattern. It counts characters and not patterns, so one number bounds both the length of the list and the work of a comparison.
  Plain names count only in a list with an exclusion, where each is evaluated in order. The parsers of requests apply it, so stored definitions and replays are not affected.
- `IndexSchema.findFieldsByName` and queries on `_index` check the search's deadline. A query string expands its own fields once, not for each clause.
- `FilterPath` links its segments and compares them by identity. `_field_caps` looks plain names up in a set, and an index expression resolves a repeated alias once and collects its matches in a hash set.

**Tried and removed.** An `_msearch` yielded the loop after 10 ms of starting searches, first with a task and then with a timer. A health request still waited 6 to 8 s behind two of the largest requests, because each search resolves its indices in a queued task of its own, and the loop runs dozens of tasks before it reads its sockets.

**Tests.** `WildcardLimitsApiTest` and `WildcardLimitsTest`. The deadline checks have no test that fails without them, because they change only durations.

**Cost.** A longer list is a 400. That includes the copy of such a saved search by a reindex, as for the other limits of options. An ordinary search scans its index expression and its lists of fields once more; this was not measured.
The time of an accepted list is still the product of its wildcards and the names: 10,000 alias patterns that each match all 2,000 aliases took the master 5 to 10 s, on a machine with six runnable threads for each core. Two of the largest `_msearch` requests delayed a health request by 1.9 s. That remains a known issue. [Dynamic templates](../api/unlimited-dynamic-templates.md) got their limit later.

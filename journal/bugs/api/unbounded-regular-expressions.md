# A regular expression hung every copy of a shard, or left a document unindexed

**Found by** an independent stress test. With `keywords_pattern` `([a-z]+[0-9]*){1,12}[0-9]`, one acknowledged word of 80 letters hung every
copy of its shard, also on replay. The same pattern held all write or search threads through `pattern_replace`, `_analyze`, a dynamic template
and a restore's `rename_pattern`. With `<([^>]|\n)*>`, a warm primary accepted a long tag that overflowed the stack on replay.

**Cause.** `java.util.regex` backtracks without a limit, and recurses once for each repetition of a group, in frames whose size depends on the JIT
compiler. `keyword_marker` also counted as unable to fail, so its pattern first ran after the commit.

**Fix.** Every Java pattern of a user is a `BoundedPattern`. Another engine would have changed the tokens of existing indices, and RE2 lacks the
lookarounds that OpenSearch's own examples use.

- The text counts its reads. Backtracking can also be exponential without a read, as in `(|)(|)(|)`, so `PatternProbes` inserts lookaheads that always
  succeed and that call `length()`.
- One document, query or `_analyze` request has one budget of steps. Indexing a committed text gets ten times as many, because it can predate the limit.
- A match that overflows the caller's stack runs again on a thread with a large one. The depth is limited by counting frames at fixed step counts.
- Lucene's five pattern components create their own matchers, so they are replaced. `PatternComponentsTest` compares their tokens and offsets.
- A copy allows a character filter to add as much as its heap can index, and no longer only what its own requests may add.

**Cost.** Pattern components do more work for each character; this was not measured. `keywords_pattern` no longer uses the word cache. A document
that needs over 50 million steps is now a 400.

**Tests.** `BoundedPatternTest`, `PatternComponentsTest` and `AnalysisLimitsTest`.

# A `filter_path` within its limit blocked the request pool

**Found by** an independent tester of [the limit on wildcards](../search/lists-of-patterns-blocked-a-node.md). Four searches with `**.k0` to `**.k511`, on a page of 2 million keys, left a bulk request and a large search of another index without a response for over 20 s.

**Cause.** `FilterPath` built a set of all remaining paths for each key, which took about 40 µs. The limit bounded the paths, but not their product with the keys.

**Fix.**

- The paths form a trie, so their common prefixes and all plain names at one level cost one lookup.
- Names with a wildcard are still compared one by one, so the comparisons have a budget: 10 million, plus 32 and its length for each key. A comparison of long texts counts as several.
  A read over the budget is a 400. A write or a scroll has taken effect by then, so its response is sent unfiltered, as one with a hidden failure is.

A cache of the transitions was rejected, because distinct keys defeat it. A check for a disconnect was too, because a client can stay connected.

**Cost.** A filter with several dozen wildcard names at one level can be refused for a response with hundreds of thousands of keys. The time of an ordinary filter was not measured.

**Tests.** `WildcardLimitsApiTest.tooCostlyFilterPathFailsAReadButNoWrite` fails without the fix. `ResponseFormatTest` covers the budget, and compares 50,000 random filters with their definition. The tester's script passes.

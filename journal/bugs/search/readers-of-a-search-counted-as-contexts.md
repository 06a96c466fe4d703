# The readers of one search counted as a point in time

**Found by** an independent tester.

**How it showed.** On a node with as many scrolls as `search.max_open_scroll_context` allows, a `collapse` with `inner_hits` was a 429. The refinement of a terms aggregation opens its readers in the same way.

**Cause.** These searches pin their readers as a context, and both the coordinator and the data nodes counted it.

**Fix.** `OpenContext.isTransient` exempts such readers. The number of running searches and the memory of readers still bound them.

**Cost.** A new component in format version 5. Before an upgrade is finalized, other data nodes still count the readers.

**Test.** `CollapseContextLimitTest`.

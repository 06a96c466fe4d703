# `sum_doc_freq` and `ttf` counted deleted documents (B110)

**Found by** a tester of release 0.4.0. The same fault of `ttf` was found by reading.

**Cause.** No score depends on either, so `LiveTerms` gives upper bounds, which `_termvectors` printed.

**Fix.** Its statistics request sets `countsLivePostings`, and the nodes count exactly. Searches with `dfs_query_then_fetch` keep the bounds.

**Cost.** The first request reads the field's postings in each segment with deletions, and keeps each document's count behind a soft reference. Later ones sum those counts. Not measured. Until an upgrade is finalized, other nodes return the bounds.

**Test.** `TermVectorsApiTest.countsNoPostingOfAReplacedDocument`.

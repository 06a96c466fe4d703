# A search that overflowed the stack broke the tail of a shard

**Found by** an independent tester, as a regression of [the exemption of stored queries](accepted-query-string-was-too-deep.md). A `simple_query_string` of about 940 levels got its documented 400.
Afterwards either every search of that field was a 500 until the next flush failed the copy, or **one listing's doc values belonged to the next listing for good**, without any error.

**Cause.** A search inverts a field of the tail when it first reads it, and a fuzzy term does so at the bottom of the query's recursion. The `StackOverflowError` interrupted that change of shared state.
In `invertEntries` it left the field marked as broken. In `finishDocument`, which that mark did not cover, it left the values of a document open.

**Fix.** No query reaches the end of the stack: a `simple_query_string` has at most 2,000 levels, and a node's threads have 8 MB. The mark also covers `finishDocument`, so any other error there fails the copy instead of changing an answer.
The limit of 300 for all queries was rejected again, because release 0.4.0 has stored deeper ones.

**Cost.** A stack takes memory only as far as it has been used. A regular expression that recurses can now leave 8 MB resident on a thread instead of 1 MB. With a raised clause limit, a warm node used to run up to 5,800 levels.

**Test.** `DeepQueryTest`. The wider mark has no test of its own, because no error can be injected there.

# A filtered reindex with `max_docs` left an outdated copy with a 200

**Found by** a review, and confirmed by the test below. The destination had version 3 of a listing from another index, and the query excluded version 5. Without `max_docs`, that is a version conflict. With any `max_docs`, it was a 200.

**Cause.** The second pass reads only headers, so it cannot tell a document that the query excludes from a match beyond the limit. Every job with a limit therefore reported nothing.

**Fix.** A job that has not reached its limit has copied every match, so it reports these conflicts. Each batch already has the remaining count.

A job at its limit still reports none. It is an incomplete copy by request, and leaves older copies of matches too. Reporting all of them would fail a trial run whose full job succeeds, and evaluating the query again would read the sources of the whole index.

**Cost.** None.

**Test.** `PartialReindexTest.reportsAnOlderCopyUnlessTheJobReachesMaxDocs`.

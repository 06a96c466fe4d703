# A phrase lost hits beside a clause that Lucene evaluates

**Found by** the first run of `FastPathEquivalenceTest`: a `bool` with a term and a phrase under `should`, and a phrase with synonyms under `must_not`, missed its best hit.

**Cause.** After the count, `MatchScorer.findEssentialDocs` lists the documents of the best leaves. A phrase only tests candidates, so it listed none. The guard against phrases compared the cost of the whole query with `POSITIONS`, and any costlier clause hid them.

**Fix.** The shortcut requires that every leaf has the cost `POSTINGS`.

**Cost.** Such a query evaluates all its matches. A query whose only phrase is a filter now has the shortcut.

**Test.** `FastPathEquivalenceTest`.

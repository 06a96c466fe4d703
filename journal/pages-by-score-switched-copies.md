# Pages by score came from different copies

**Found by** independent tests of answers and of facets. Without any write, up to 41 of 200 hits of successive pages were repetitions.

**Cause.** Copies have different numbers of deleted documents, and so different scores. A node that had to be searched again, for
more hits or after its readers had expired, was replaced by a new choice of copies. A `match_all` with `rescore`, and `top_hits` in
a search without hits, were not sent to fixed copies at all.

**Fix.** A repeated search tries the same node first, and those searches choose their copies by the hash of the query.

**Cost.** They are spread less evenly over the copies.

**Tests.** `SearchConsistencyTest.repeatsTheSearchOfANodeOnTheSameCopies` and `sendsEveryPageOfARescoredMatchAllToTheSameCopies`.

## Left open

Scores still change without a write when a commit, a flush for memory or a merge drops deleted documents. Statistics of the live
documents would end that, but BM25 needs the exact length of each deleted document, and a segment keeps only a rounded one.
Recovering it takes a pass over all postings of the field, for every segment with a deletion. Scoring with rounded lengths
would change the scores of indices without deletions too. Keeping the old snapshot until the next write would pin its tail on
the heap, which is what those flushes must free. A stored exact length needs a new segment layout; none of these was built.
`QueryLoadKnownIssuesTest.keepsScoresAcrossAFlushWithoutAWrite` shows the remainder.

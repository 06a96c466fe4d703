# Pages by score came from different copies

**Found by** independent tests of answers and of facets. Without any write, up to 41 of 200 hits of successive pages were repetitions.

**Cause.** Copies have different numbers of deleted documents, and so different scores. A node that had to be searched again, for
more hits or after its readers had expired, was replaced by a new choice of copies. A `match_all` with `rescore`, and `top_hits` in
a search without hits, were not sent to fixed copies at all.

**Fix.** A repeated search tries the same node first, and those searches choose their copies by the hash of the query.

**Cost.** They are spread less evenly over the copies.

**Tests.** `SearchConsistencyTest.repeatsTheSearchOfANodeOnTheSameCopies` and `sendsEveryPageOfARescoredMatchAllToTheSameCopies`.

The scores themselves are the subject of [Scores changed without a write](live-statistics.md).

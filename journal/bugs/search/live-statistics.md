# Scores changed without a write

**Found by** a review of paging, and independent tests of answers and of facets. Successive pages by score repeated and skipped hits
although nothing was written: after a commit, a flush for memory, a merge that ended after the last write, or a change of the copy.

**Cause.** Term statistics counted deleted documents, which each copy drops at its own times. Terms that only deleted documents had
also displaced others from fuzzy and prefix expansions.

**Fix.** `SegmentReader` reports the terms and statistics of its live documents, to the search kernel and to Lucene's queries. A document
frequency is an intersection with the live documents. The average length needs exact lengths: the tail records them, and a file's are its
norms if their sum is the token count, and are otherwise restored from its postings once. No format changes, and a shard without
deletions scores as before. Compaction no longer waits for a write.

Lucene's keyword comparator pairs doc-value ordinals with indexed terms, and fails if one is hidden. `TermSortField` therefore gives it the
segment with its deleted documents.

The choice of copies by a hash of the query stays. During a rolling upgrade, nodes of 0.2.0 still count deleted documents, and
format 2 contains that rule. Release 0.4.0, which upgrades only from 0.3.0, keeps it only for `knn` queries.

**Tests.** `LiveStatisticsTest` compares an edited index with a new index of its live documents. `ReferenceIndex` now compares snapshots with a
Lucene index of only their live documents. `keepsTermStatisticsAcrossTheMergeAfterTheLastWrite` covers the background merge, and
`DecodedLuceneIndexTest.excludesDeletedDocumentsFromStatistics` the segments of 0.1.0.

**Cost.** A tail keeps 16 more bytes for each indexed field of a document, and a file up to about 2 for each scored field.
The commits before and after the fix ran alternately on a 32-core AMD EPYC:

    bin/bench-kernel --data DIR x=. --shards 3 --listings 50000 --updates 50000 --warm-up-seconds 12 --seconds 8 --runs 1

| CPU µs for a search | before | after |
|---|---|---|
| keywords | 126, 121, 149 | 149, 171, 163 |
| the mix | 104, 102, 124 | 113, 128, 124 |

# Code review against Lucene, Netty and the JDK

A model that wrote none of the code read it for reference counts, publication between threads,
interrupts, fsync, buffer ownership, unbounded memory, exceptions on event loops, and authorization.
Netty's HTTP codec was checked against its 4.2.21 sources. Lucene's 10.6.0 source jar was not
available, so `IOUtils.fsync` was checked against its bytecode, and other Lucene behavior was not
checked against a source.

Read: `transport`, `wal`, `rest.http`, `rest.security`, the route tables, the node runtime in `server`,
most of `engine.store`, the writers of the tail segment, the segment caches, the request paths of
`coordinator`, and the write path of `replication`. Not read: `consensus`, the allocator, replication
streams and recovery, the readers of the tail segment, query compilation and most aggregations.

## Fixed

Each test failed before its fix, except the one for the connection limit, which was not run before.

| defect | effect | test |
|---|---|---|
| `IOUtils.fsync`, and so `FSDirectory.syncMetaData`, ignores a failure for a directory | A commit that was not durable released its part of the WAL | `LuceneStoreProviderTest.reportsFailedFsyncOfStoreDirectory` |
| A failed removal of a WAL segment was never repeated | A gap between segments, which replay reports as corruption | `SegmentFilesTest` |
| `Bootstrap.connect(host, port)` resolves on the calling loop | A slow name server stopped the loop that connects | `TransportTest.servesOtherNodesWhileHostNameLookupBlocks` |
| Sources were unbounded in `_search`, `_msearch`, `_mget` and `collapse` | One request ended a 512 MB node | `LimitsTest.refusesResponseThatDoesNotFitInHeap` |
| A bulk was admitted by its own size, not by what its updates rewrite | 1,000 updates of a 1 MB document ended the primary | `LimitsTest.rejectsLaterUpdatesOfBulkThatRewritesTooManyBytes` |
| Each `_cat` sort key nested a comparator | 8,100 keys overflowed the data loop's stack and halted the node | `LimitsTest.sortsTableByRepeatedColumn` |
| `filter_path` was cubic in a run of `**` | 400 of them got no response within 25 s | `ResponseFormatTest` |
| `pretty` and `filter_path` read back with Jackson's string limit | A 500 for a stored string over 20 MB | `ResponseFormatTest` |
| A GET from an image or a frame has no `Origin` | Another origin could flush indices or open scrolls | `HttpGuardTest.refusesGetThatPageOfOtherOriginTriggers` |
| HTTP connections were unbounded | Clients could take the file descriptors of the WAL and the stores | `LimitsTest.closesConnectionsOverLimit` |
| A failed start kept the directory lock and the loops | Affects nodes inside a JVM that continues, as in tests | `DataDirectoryTest.releasesDirectoryAfterFailedStart` |

## Suspected, and no defect found

- Authorization: each route without an `Access` checks every index that it touches, or touches none. A
  query-string `index` never replaces the path's. A scroll or point-in-time ID includes its index
  expression in the lookup key, so an altered expression matches no context.
- A routing value of 3 MB, far over Lucene's term limit, is written, flushed and counted.
- An expired tombstone cannot expose an older write: a merge keeps it while an older segment has the ID.
- Reference counts of segments, snapshots and files, and publication in the tail's writers (by reading).

## Left

- `wulan.response.max_bytes` is for one request. Many concurrent large responses can exhaust the heap,
  and highlights, stored fields and `_explanation` are not counted. The bound on rewritten bytes is for
  one shard, so a bulk over many shards of one node multiplies it.
- `pretty` and `filter_path` build a tree of the whole response, on an event loop unless the request
  body was large.
- The parsed size of a body of at most 64 KiB is not reserved.
- An idle connection, or one with incomplete headers, has no timeout; only the count is bounded.
- A request continues after its client disconnects, so a health wait with `timeout=-1` can poll forever.
- A refused gzip body is inflated on the event loop, up to 256 MB and the rest of that read.

## Style

Three unused methods were deleted and two were renamed. Of the 40 largest duplicate pairs, 32 match
only by shape (option declarations and constructors). No pair was merged, and no file was split, for
lack of time. The candidates: the task wrapper in `BatchingExecutor` and `ProcessRuntime`, the
iterators in `TailDocValues`, the in-memory stores of the replication tests and the simulator, and
`LocalCopy` (574 lines). `ShardSnapshot.createIdsQuery` and the two tail memory getters of
`LuceneStoreProvider` are called only by tests. Many methods still have one-word names.

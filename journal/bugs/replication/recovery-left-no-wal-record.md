# A recovery left no record in the WAL

**Found by** an independent test of the core, in two ways.

- A replica was imaged during a catch-up, became the only in-sync copy, and restarted on the image. It was promoted, and 1,000 sold listings returned.
- A copy arrived by a file copy, got no write, and restarted without its store's directory. It was promoted as an empty shard, and health was green.

**Cause.** An old disk is told by its WAL position, and a missing store by what the WAL says of its commit. A catch-up appended no record. A file copy and a
restore appended only one that discards the log.

**Fix.** `ShardLog.attachCommit` appends a checkpoint whenever a store opens at a commit past all that the WAL knows, and so does the repair of a damaged log.
A replica answers its primary only after that fsync. The record type is that of earlier releases.

**Cost.** One small record for each recovery.

**Tests.** `CatchUpTest.catchUpAdvancesTheWalPositionBeforeTheCopyIsInSync` and `recoveredCopyWithoutItsStoreIsFailed`.

**Open.** A copy that release 0.2.0 restored or recovered, and that got no write and no checkpoint there, gets its record at the first start of this release.
If that very start lacks the store's directory, a sole copy serves as empty. Refusing every missing directory would make a new shard red after a crash
before its first open. `DataDirectoryFixtureTest.detectsTheMissingStoreOfARestoredIndexAtTheFirstStart` is expected to fail.

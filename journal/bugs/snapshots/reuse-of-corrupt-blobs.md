# A snapshot reused corrupt blobs

**Found by** a code review. After one flipped bit in a blob, every later snapshot that shared it was `SUCCESS` but could not be restored, and
a retention deleted the last intact one.

**Cause.** An upload checked only the existence and the size of the blobs that it reused.

**Fix.** An upload reads every byte that it reuses, with the checks of a restore. It writes a corrupt or unreadable blob again from the
primary, under a new name, and logs a warning. Verifying only a sample was rejected, because `SUCCESS` would again promise nothing about
the rest. A checksum from the storage was rejected too: a file system has none, and an ETag is not computed again from the stored bytes.

**Cost.** Each snapshot reads the unchanged part of each shard from the repository, within the throttle of recoveries. So an incremental
snapshot moves about as many bytes as a whole one, although it writes and stores no more than before. The format is unchanged.

**Tests.** `SnapshotApiTest.reusesNoCorruptBlobOfThePreviousSnapshot`, for each kind of blob, and
`SharedRepositoryTest.replacesACorruptPackWhoseBytesManyValuesShare`.

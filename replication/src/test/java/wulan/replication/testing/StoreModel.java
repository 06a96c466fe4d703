package wulan.replication.testing;

/**
 * The costs of a {@link MemoryStore}.
 *
 * @param paddingBytes the size of a file that every non-empty store has beside its documents. It
 *     occupies disk space and is transferred by a file copy, like the bulk of a real shard
 * @param readBytesPerSecond the rate at which files and operations are read or verified, or 0 if
 *     reading takes no time
 */
public record StoreModel(int paddingBytes, long readBytesPerSecond) {
  public static final StoreModel FREE = new StoreModel(0, 0);
}

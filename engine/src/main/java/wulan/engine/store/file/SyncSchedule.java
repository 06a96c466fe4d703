package wulan.engine.store.file;

/**
 * Decides when a file is synced while it is written. A large file outlives the page cache's
 * writeback delay anyway, so it is synced in steps. That keeps its writeback, or the next commit,
 * from delaying the WAL's fsync by the whole file at once. One thread at a time.
 */
public final class SyncSchedule {
  /** How much can be written before the first step. */
  public static final long FIRST_SYNC_BYTES = 48 << 20;

  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private long nextSyncLength = FIRST_SYNC_BYTES;

  /** Returns whether the caller is to sync the file, which has {@code length} bytes, now. */
  public boolean pollDueSync(long length) {
    if (length < nextSyncLength) {
      return false;
    }
    nextSyncLength = length + SYNC_INTERVAL_BYTES;
    return true;
  }

  /** Starts again after the first {@code length} bytes, which a commit syncs. */
  public void postponeSync(long length) {
    nextSyncLength = length + FIRST_SYNC_BYTES;
  }
}

package wulan.replication;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;

/**
 * Decides whether a copy on this node may answer a search. Call a method after the search has
 * arrived, and while this node holds the state lease. Data loop only, unless noted.
 */
public interface ReadableCopies {
  /** One opening of a copy's store. Thread-safe. */
  interface Store {
    /** Returns true if the copy is readable while it is in sync, and false if that is unknown. */
    boolean isReadableAt(long nowNanos);

    /**
     * A store can be replaced by one with fewer writes at any time, so a reader is valid only if
     * the store that was readable is still open after the reader's acquisition.
     */
    boolean isOpen();
  }

  /**
   * Returns whether the copy is in sync, and any reader acquired from now on includes every
   * completed refresh and, unless the index sets a refresh interval, every acknowledged write.
   */
  boolean isReadable(ShardId shardId);

  /**
   * A shortcut for {@link #isReadable} that is callable from any thread. Returns, by shard number,
   * the stores of {@code index} that it has found in sync in the applied state. Only the data loop
   * can tell whether another copy is readable. Do not modify the result.
   */
  @Nullable Store[] findSearchedStores(IndexUuid index);

  /** Returns the open store of the copy, or null. */
  @Nullable Store findOpenStore(ShardId shardId);

  /**
   * Calls back once a reader includes what {@link #isReadable} requires at the time of this call.
   * Fails with a 503 if this node has no in-sync copy, or after {@code timeoutNanos}.
   */
  void awaitReadable(ShardId shardId, long timeoutNanos, Callback<Unit> callback);
}

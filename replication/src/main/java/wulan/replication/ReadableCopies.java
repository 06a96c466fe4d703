package wulan.replication;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;

/**
 * Decides whether a copy on this node may answer a search. Call a method after the search has
 * arrived, and while this node holds the state lease. Data loop only, unless noted.
 */
public interface ReadableCopies {
  /**
   * Returns whether the copy is in sync, and any reader acquired from now on includes every
   * completed refresh and, unless the index sets a refresh interval, every acknowledged write.
   */
  boolean isReadable(ShardId shardId);

  /**
   * A shortcut for {@link #isReadable} that is callable from any thread. Returns an object that
   * identifies the open store if the copy is readable, and null if only the data loop can tell. The
   * store can be replaced at any time, so a reader is valid only if the calls before and after its
   * acquisition return the same object.
   */
  @Nullable Object findReadableStore(ShardId shardId);

  /**
   * Calls back once a reader includes what {@link #isReadable} requires at the time of this call.
   * Fails with a 503 if this node has no in-sync copy, or after {@code timeoutNanos}.
   */
  void awaitReadable(ShardId shardId, long timeoutNanos, Callback<Unit> callback);
}

package wulan.replication;

import wulan.runtime.Callback;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;

/** Decides whether a copy on this node may answer a search. Data loop only. */
public interface ReadLeases {
  /**
   * Returns whether the copy holds a read lease, and any reader acquired from now on includes every
   * completed refresh. Call it after the search has arrived at this node.
   */
  boolean isReadable(ShardId shardId);

  /** Calls back once the copy is readable; fails with a 503 if it is not here or on timeout. */
  void awaitReadable(ShardId shardId, long timeoutNanos, Callback<Unit> callback);
}

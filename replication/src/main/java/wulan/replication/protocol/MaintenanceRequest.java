package wulan.replication.protocol;

import java.util.List;
import wulan.runtime.Request;
import wulan.runtime.ShardId;

/**
 * Refreshes, flushes or merges shards on one node. Sent over the data lane, and safe to repeat.
 * Send a {@link Refresh} to the primary's node, which refreshes every copy. Send the other actions
 * to the node of each active copy.
 */
public record MaintenanceRequest(
    long stateVersion, long timeoutNanos, Action action, List<ShardId> shards)
    implements Request<MaintenanceResponse> {
  /** What to do with each shard. */
  public sealed interface Action {}

  /** Makes every write acknowledged so far visible to every later search. */
  public record Refresh() implements Action {}

  /** Commits the local store, so that the WAL can be released. */
  public record Flush() implements Action {}

  /** Merges the local store down to {@code maxSegmentCount} segments, then commits it. */
  public record ForceMerge(int maxSegmentCount) implements Action {}
}

package wulan.replication.protocol;

import java.util.List;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/**
 * Refreshes, drains, flushes or merges shards on one node. Sent over the data lane, and safe to
 * repeat. Send a {@link Refresh} or a {@link Drain} to the primary's node, which acts for every
 * copy. Send the other actions to the node of each active copy.
 */
@TypeId(616)
public record MaintenanceRequest(
    long stateVersion, long timeoutNanos, Action action, List<ShardId> shards)
    implements Request<MaintenanceResponse> {
  /** What to do with each shard. */
  public sealed interface Action {}

  /** Makes every write acknowledged so far visible to every later search. */
  @TypeId(1)
  public record Refresh() implements Action {}

  /**
   * Waits until the primary has committed every write that it began before it applied {@code
   * stateVersion}. No write follows that this state blocks, or whose alias it has changed.
   */
  @TypeId(4)
  public record Drain() implements Action {}

  /** Commits the local store, so that the WAL can be released. */
  @TypeId(2)
  public record Flush() implements Action {}

  /** Merges the local store down to {@code maxSegmentCount} segments, then commits it. */
  @TypeId(3)
  public record ForceMerge(int maxSegmentCount) implements Action {}
}

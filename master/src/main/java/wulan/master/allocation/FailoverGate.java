package wulan.master.allocation;

import wulan.master.ChangeCursor;
import wulan.runtime.Nanos;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;

/**
 * Postpones the allocator after an election or a failure that makes it examine many shards. Writes
 * wait for the promotions and removals of the next batches, and those need no allocation.
 */
final class FailoverGate {
  /** The allocator needs about 30 ms for this many shards. */
  static final int MAX_IMMEDIATE_SHARD_COUNT = 1000;

  /** Covers the offline marks that follow an election, and the removals that follow those. */
  static final long DELAY_NANOS = Nanos.ofSeconds(2);

  private final PlacementTracker tracker;
  private final ChangeCursor cursor = new ChangeCursor();
  private boolean started;
  private boolean closed;
  private long openingNanos;

  FailoverGate(PlacementTracker tracker) {
    this.tracker = tracker;
  }

  boolean isClosed() {
    return closed;
  }

  /**
   * Reads the changes of {@code builder}. A new index opens the gate at once. No change extends a
   * delay, and the gate is open for at least one call between two delays.
   */
  void updateGate(StateBuilder builder, long nowNanos) {
    int shardCount = 0;
    if (!started) {
      started = true;
      shardCount =
          builder.getState().indices().values().stream()
              .mapToInt(index -> index.shards().size())
              .sum();
    }
    boolean hasNewIndex = false;
    for (StateChange change : cursor.readChanges(builder)) {
      if (change instanceof StateChange.PutNode(NodeInfo info) && !info.online()) {
        TrackedNode node = tracker.findNode(info.getId());
        shardCount += node != null && node.info.online() ? node.shards.size() : 0;
      } else if (change instanceof StateChange.PutIndex(IndexMetadata index)) {
        hasNewIndex |= builder.getBaseState().getIndex(index.uuid()) == null;
      }
    }
    if (closed || hasNewIndex) {
      closed = !hasNewIndex && nowNanos < openingNanos;
    } else if (shardCount > MAX_IMMEDIATE_SHARD_COUNT) {
      closed = true;
      openingNanos = nowNanos + DELAY_NANOS;
    }
  }
}

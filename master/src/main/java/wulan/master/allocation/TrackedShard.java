package wulan.master.allocation;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/** What the allocator knows about one shard. {@link PlacementTracker} keeps it current. */
final class TrackedShard {
  /**
   * A copy with its node.
   *
   * @param leaving whether another copy of the shard replaces this one
   * @param rebuilt whether it is leaving, and its node has been offline since it began to
   * @param recoverySource the primary's node while this copy recovers from it, or null
   */
  record Copy(
      ShardCopy routing,
      TrackedNode node,
      boolean primary,
      boolean active,
      boolean leaving,
      boolean rebuilt,
      @Nullable TrackedNode recoverySource) {}

  final ShardId id;
  ShardRouting routing = ShardRouting.UNASSIGNED;
  List<Copy> copies = List.of();
  long lastChangeMillis;

  /** Copies that failed since the shard was last complete, and the earliest time of a retry. */
  int failureCount;

  long retryNanos;
  @Nullable NodeId lastFailedNode;

  TrackedShard(ShardId id) {
    this.id = id;
  }

  boolean isNew() {
    return routing.primaryTerm() == 0;
  }

  boolean isRelocating() {
    return copies.stream().anyMatch(Copy::leaving);
  }

  /** Returns the copies that the shard will have once its relocations finish. */
  List<Copy> listStayingCopies() {
    return copies.stream().filter(copy -> !copy.leaving()).toList();
  }

  @Nullable Copy findCopy(Predicate<Copy> condition) {
    for (Copy copy : copies) {
      if (condition.test(copy)) {
        return copy;
      }
    }
    return null;
  }

  @Nullable Copy findActivePrimary() {
    return findCopy(copy -> copy.primary() && copy.active());
  }
}

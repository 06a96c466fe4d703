package wulan.master.allocation;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** What the allocator knows about one shard. {@link PlacementTracker} keeps it current. */
final class TrackedShard {
  /**
   * A copy with its node.
   *
   * @param leaving whether another copy of the shard replaces this one, or it retires without a
   *     failure of its store
   * @param rebuilt whether it is leaving, because its node had failed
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

  private static final long LARGE_COPY_BYTES = 64 << 20;

  final ShardId id;
  ShardRouting routing = ShardRouting.UNASSIGNED;
  List<Copy> copies = List.of();
  long lastChangeMillis;

  /** The size of its primary or of its snapshot, or 0 until that is reported. */
  long sizeBytes;

  /** Whether this master has had a report of {@link #sizeBytes} from the primary. */
  boolean sizeReported;

  /** Between the last two reports of its primary. */
  double writesPerSecond;

  private long reportedSeqNo = Long.MAX_VALUE;
  private long reportNanos;

  /** The earliest time of a voluntary move, after an operator has cancelled one. */
  long nextMoveNanos = Long.MIN_VALUE;

  /** Copies that failed since the shard was last complete, and the earliest time of a retry. */
  int failureCount;

  long retryNanos;
  @Nullable NodeId lastFailedNode;

  TrackedShard(ShardId id) {
    this.id = id;
  }

  /** The report of a new primary can follow that of the old one at once, and is then skipped. */
  void recordMaxSeqNo(long maxSeqNo, long nowNanos) {
    double seconds = (double) (nowNanos - reportNanos) / Nanos.ofSeconds(1);
    if (seconds >= 1) {
      writesPerSecond = maxSeqNo > reportedSeqNo ? (maxSeqNo - reportedSeqNo) / seconds : 0;
      reportedSeqNo = maxSeqNo;
      reportNanos = nowNanos;
    }
  }

  boolean isNew() {
    return routing.primaryTerm() == 0;
  }

  /** Returns whether it is new, but will be filled from a snapshot. */
  boolean isRestoring() {
    return isNew() && sizeBytes > 0;
  }

  boolean isRelocating() {
    return copies.stream().anyMatch(Copy::leaving);
  }

  /**
   * Returns as how many recoveries one of this shard counts. Small copies mostly wait for messages,
   * so many can run at once. Large ones share the bandwidth, so few at a time finish earlier.
   */
  int getRecoveryWeight() {
    return sizeBytes >= LARGE_COPY_BYTES ? 2 : 1;
  }

  /** Returns whether all its copies are active, and none is relocating. */
  boolean isSettled() {
    return findCopy(copy -> !copy.active() || copy.leaving()) == null;
  }

  /** Returns whether a voluntary move of one of its copies may start. */
  boolean isMovable(long nowNanos) {
    return isSettled() && Math.max(retryNanos, nextMoveNanos) <= nowNanos;
  }

  boolean isUnavailable() {
    return !isNew() && findActivePrimary() == null;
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

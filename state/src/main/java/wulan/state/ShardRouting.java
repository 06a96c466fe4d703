package wulan.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;

/**
 * The copies of one shard.
 *
 * @param primaryTerm 0 until the shard has had a primary
 * @param epoch incremented by every attempt to change the in-sync set
 * @param primaryAllocationId the copy that holds {@code primaryTerm}, or 0
 * @param historyId the term that the last {@code accept_data_loss} started, or 0. Committed
 *     operations of earlier terms may be discarded from a copy; later ones never are
 */
public record ShardRouting(
    long primaryTerm,
    long epoch,
    long primaryAllocationId,
    long historyId,
    List<ShardCopy> copies) {
  public static final ShardRouting UNASSIGNED = new ShardRouting(0, 0, 0, List.of());

  /**
   * An immutable list of two copies takes 16 bytes, which matters with a routing for each shard.
   */
  public ShardRouting {
    copies = List.copyOf(copies);
  }

  /** Describes a shard that still has its original history. */
  public ShardRouting(
      long primaryTerm, long epoch, long primaryAllocationId, List<ShardCopy> copies) {
    this(primaryTerm, epoch, primaryAllocationId, 0, copies);
  }

  /** Returns the primary if it is active, and null otherwise. */
  public @Nullable ShardCopy findActivePrimary(ClusterState state) {
    ShardCopy primary = findAllocation(primaryAllocationId);
    return primary != null && primary.isActive(state) ? primary : null;
  }

  public @Nullable ShardCopy findCopy(NodeId nodeId) {
    for (ShardCopy copy : copies) {
      if (copy.nodeId().equals(nodeId)) {
        return copy;
      }
    }
    return null;
  }

  public @Nullable ShardCopy findAllocation(long allocationId) {
    for (ShardCopy copy : copies) {
      if (copy.allocationId() == allocationId) {
        return copy;
      }
    }
    return null;
  }

  public List<ShardCopy> listActiveCopies(ClusterState state) {
    return copies.stream().filter(copy -> copy.isActive(state)).toList();
  }

  public ShardRouting withCopies(List<ShardCopy> newCopies) {
    return new ShardRouting(primaryTerm, epoch, primaryAllocationId, historyId, newCopies);
  }
}

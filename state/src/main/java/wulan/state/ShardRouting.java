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
 */
public record ShardRouting(
    long primaryTerm, long epoch, long primaryAllocationId, List<ShardCopy> copies) {
  public static final ShardRouting UNASSIGNED = new ShardRouting(0, 0, 0, List.of());

  /** Returns the primary if it is active, and null otherwise. */
  public @Nullable ShardCopy findActivePrimary(ClusterState state) {
    for (ShardCopy copy : copies) {
      if (copy.allocationId() == primaryAllocationId && copy.isActive(state)) {
        return copy;
      }
    }
    return null;
  }

  public @Nullable ShardCopy findCopy(NodeId nodeId) {
    for (ShardCopy copy : copies) {
      if (copy.nodeId().equals(nodeId)) {
        return copy;
      }
    }
    return null;
  }

  public ShardRouting withCopies(List<ShardCopy> newCopies) {
    return new ShardRouting(primaryTerm, epoch, primaryAllocationId, newCopies);
  }
}

package wulan.state.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.codec.TypeId;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.Message;

/**
 * The allocator's view of one shard.
 *
 * @param decision for a missing copy: yes, no, throttled, allocation_delayed or no_valid_shard_copy
 * @param lastChangeMillis when this master last saw the shard's routing change, in epoch millis
 * @param evictionReason why the copy cannot remain on its node, or null
 * @param nodes the online data nodes, those with the fewest copies first
 */
@TypeId(206)
public record AllocationExplanation(
    String decision,
    String explanation,
    int failureCount,
    long lastChangeMillis,
    @Nullable Rejection evictionReason,
    List<NodeDecision> nodes)
    implements Message {
  /** A rule that keeps a copy off a node. */
  public record Rejection(String rule, String explanation) {}

  /** Whether one data node can take a copy of the shard. */
  public record NodeDecision(
      NodeId nodeId, @Nullable Rejection rejection, Disk.@Nullable Usage diskUsage) {}
}

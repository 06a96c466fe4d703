package wulan.state.shard;

import static java.util.Objects.requireNonNull;

import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;

/**
 * An operator's choice of the files on {@code nodeId}, which can be none, as the shard's content.
 * They become the primary of a new history, if the shard has no primary or they are retained. If
 * they are an active copy already, the retained files of other nodes are discarded.
 *
 * <p>The request is refused if the shard has since changed its term, or gained or lost its primary.
 * So a retry has no effect, and a request to discard files never promotes any.
 */
@TypeId(216)
public record AcceptDataLossRequest(
    ShardId shardId, NodeId nodeId, long primaryTerm, boolean primaryActive)
    implements ShardRequest {
  /** Returns the request of an operator who sees the shard as it is in {@code state}. */
  public static AcceptDataLossRequest createRequest(
      ClusterState state, ShardId shardId, NodeId nodeId) {
    ShardRouting routing = requireNonNull(state.getShard(shardId));
    return new AcceptDataLossRequest(
        shardId, nodeId, routing.primaryTerm(), routing.findActivePrimary(state) != null);
  }
}

package wulan.state.witness;

import java.util.List;
import wulan.runtime.NodeId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/**
 * A request of a node about its own {@link WalWitnesses}. It does nothing unless the sender is the
 * registered process, and the witnesses still have any {@code expectedVersion}.
 */
public sealed interface WalWitnessRequest extends MasterRequest {
  @Override
  default boolean isConditional() {
    return true;
  }

  /**
   * Gives the sending process witnesses if it has none, before it removes a shard's last replicas.
   *
   * @param avoidedNodeIds the nodes of those replicas
   */
  @Since(3)
  @TypeId(8306)
  record Assign(List<NodeId> avoidedNodeIds) implements WalWitnessRequest {}

  /**
   * Replaces the witnesses of the sending process.
   *
   * @param walPosition covers every operation that commits without a quorum of {@code nodeIds}
   */
  @Since(3)
  @TypeId(8301)
  record Replace(long expectedVersion, long walPosition, List<NodeId> nodeIds)
      implements WalWitnessRequest {}

  /** Reports the highest position that a read quorum has of the earlier process {@code bootId}. */
  @Since(3)
  @TypeId(8302)
  record Verify(long bootId, long expectedVersion, long walPosition) implements WalWitnessRequest {}
}

package wulan.replication.group;

import java.util.HashMap;
import java.util.Map;
import wulan.runtime.NodeId;
import wulan.runtime.task.Scheduler;
import wulan.state.AcknowledgedVersion;
import wulan.state.MasterClient;

/**
 * Learns from the master, for all shards of this node, which nodes can no longer serve from the
 * state before a removal. The request is sent at the removal, so a later write needs no master.
 * Data loop only.
 */
public final class RemovalAcknowledgements {
  private final Scheduler scheduler;
  private final MasterClient masterClient;

  private final Map<NodeId, AcknowledgedVersion> nodeVersions = new HashMap<>();
  private Runnable listener = () -> {};

  public RemovalAcknowledgements(Scheduler scheduler, MasterClient masterClient) {
    this.scheduler = scheduler;
    this.masterClient = masterClient;
  }

  /** {@code newListener} runs after each acknowledgement. */
  public void setListener(Runnable newListener) {
    listener = newListener;
  }

  /** Requests the acknowledgement of {@code version} for the node {@code nodeId}. */
  void requestVersion(NodeId nodeId, long version) {
    nodeVersions
        .computeIfAbsent(
            nodeId,
            _ -> new AcknowledgedVersion(scheduler, masterClient, nodeId, () -> listener.run()))
        .requestVersion(version);
  }

  boolean isAcknowledged(NodeId nodeId, long version) {
    AcknowledgedVersion nodeVersion = nodeVersions.get(nodeId);
    return nodeVersion != null && nodeVersion.isAcknowledged(version);
  }
}

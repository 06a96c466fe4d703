package wulan.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.node.NodeInfo;
import wulan.state.witness.WalMark;
import wulan.state.witness.WalWitnessRequest;
import wulan.state.witness.WalWitnesses;

/**
 * After a restart, reads the WAL positions of this node's earlier processes from their {@link
 * WalWitnesses}, and reports them to the master, which compares them with the disk. Data loop only.
 */
public final class WalMarkReader {
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final long RETRY_DELAY_NANOS = Nanos.ofMillis(250);

  private static final class Verification {
    final Set<NodeId> askedNodeIds = new HashSet<>();
    final Map<NodeId, Long> positions = new HashMap<>();
    boolean reporting;
  }

  private final NodeIdentity identity;
  private final Lane lane;
  private final ClusterView clusterView;
  private final MasterClient masterClient;
  private final Map<WalWitnesses, Verification> verifications = new HashMap<>();

  private WalMarkReader(NodeRuntime runtime, ClusterView clusterView, MasterClient masterClient) {
    this.identity = runtime.getIdentity();
    this.lane = runtime.getLane(Lane.Kind.DATA);
    this.clusterView = clusterView;
    this.masterClient = masterClient;
  }

  public static void startReading(
      NodeRuntime runtime, ClusterView clusterView, MasterClient masterClient) {
    WalMarkReader reader = new WalMarkReader(runtime, clusterView, masterClient);
    clusterView.addListener((_, _, _) -> reader.advanceVerifications());
  }

  private void advanceVerifications() {
    ClusterState state = clusterView.getState();
    NodeInfo node = state.findProcess(identity);
    if (node == null) {
      return;
    }
    verifications.keySet().retainAll(node.walWitnesses());
    for (WalWitnesses witnesses : node.walWitnesses()) {
      if (witnesses.bootId() != identity.bootId()) {
        advanceVerification(
            state, witnesses, verifications.computeIfAbsent(witnesses, _ -> new Verification()));
      }
    }
  }

  private void advanceVerification(
      ClusterState state, WalWitnesses witnesses, Verification verification) {
    List<NodeInfo> nodes = witnesses.listRemainingNodes(state);
    List<NodeInfo> unansweredNodes =
        nodes.stream().filter(node -> !verification.positions.containsKey(node.getId())).toList();
    if (!unansweredNodes.isEmpty() && verification.positions.size() < witnesses.getReadQuorum()) {
      for (NodeInfo node : unansweredNodes) {
        if (verification.askedNodeIds.add(node.getId())) {
          readMark(node, witnesses.bootId(), verification);
        }
      }
    } else if (!verification.reporting) {
      verification.reporting = true;
      long position = verification.positions.values().stream().reduce(0L, Math::max);
      Runnable allowRetry = () -> verification.reporting = false;
      masterClient.submitRequest(
          new WalWitnessRequest.Verify(witnesses.bootId(), witnesses.version(), position),
          MasterClient.Completion.APPLIED_LOCALLY,
          REQUEST_TIMEOUT_NANOS,
          Callback.createCallback(_ -> scheduleRetry(allowRetry), _ -> scheduleRetry(allowRetry)));
    }
  }

  private void readMark(NodeInfo witness, long bootId, Verification verification) {
    ClusterState state = clusterView.getState();
    WalMark.Version joinVersion =
        WalMark.Version.createVersion(
            state, requireNonNull(state.findProcess(identity)).statusVersion());
    lane.rpc()
        .callNode(
            witness.getAddress(),
            new WalMark.Read(witness.getId(), bootId, joinVersion),
            REQUEST_TIMEOUT_NANOS,
            Callback.createCallback(
                mark -> {
                  verification.positions.put(witness.getId(), mark.walPosition());
                  advanceVerifications();
                },
                _ -> scheduleRetry(() -> verification.askedNodeIds.remove(witness.getId()))));
  }

  private void scheduleRetry(Runnable allowRetry) {
    lane.scheduler()
        .scheduleTask(
            RETRY_DELAY_NANOS,
            () -> {
              allowRetry.run();
              advanceVerifications();
            });
  }
}

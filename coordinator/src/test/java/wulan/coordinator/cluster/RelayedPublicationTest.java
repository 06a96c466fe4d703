package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.protocol.DeltaHistory;
import wulan.master.protocol.Publication;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.state.MasterClient;
import wulan.state.StateChange;
import wulan.state.settings.Settings;

/** Deltas of 300 kB, which take 30 MB if the master sends one to each of the 100 data nodes. */
class RelayedPublicationTest {
  private static final int DELTA_BYTES = 300_000;

  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 100);
  private final Node leader = cluster.awaitLeader();
  private final Map<NodeAddress, Long> sentBytes = new HashMap<>();
  private final Set<NodeAddress> relays = new HashSet<>();

  @BeforeEach
  void recordMessages() {
    cluster.network.addFilter(
        (source, _, message) -> {
          if (message instanceof Publication.Deltas deltas) {
            sentBytes.merge(source, DeltaHistory.sumBytes(deltas.deltas()), Long::sum);
          } else if (message instanceof Publication.RelayOffer offer) {
            relays.add(offer.relay());
          }
          return true;
        });
  }

  @Test
  void largeDeltaReachesEveryNodeQuicklyWithinTheMastersBudget() {
    long version = commitLargeDelta();

    assertThat(waitUntilApplied(cluster.nodes, version)).isLessThan(50);
    assertThat(sentBytes.values()).allMatch(byteCount -> byteCount < 5_000_000);
  }

  @Test
  void streamOfLargeDeltasStaysWithinTheMastersBudget() {
    long startNanos = cluster.simulation.getNanos();
    long version = 0;
    for (int i = 0; i < 8; i++) {
      version = commitLargeDelta();
      cluster.simulation.runFor(Nanos.ofMillis(100));
    }

    assertThat(waitUntilApplied(cluster.nodes, version)).isLessThan(50);
    assertThat(cluster.simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(1));
    assertThat(sentBytes.values()).allMatch(byteCount -> byteCount < 20_000_000);
  }

  @Test
  void nodesWhoseRelaysFailGetTheDeltaFromTheMaster() {
    cluster.network.addFilter(
        (source, destination, _) -> !isDataNode(source) || !isDataNode(destination));
    long term = cluster.getTerm();

    long version = commitLargeDelta();

    assertThat(waitUntilApplied(cluster.nodes, version)).isLessThan(3000);
    assertThat(relays).isNotEmpty();
    assertThat(cluster.getTerm()).isEqualTo(term);
    assertThat(cluster.dataNodes).allMatch(leader::seesOnline);
  }

  @Test
  void newMasterCompletesAPublicationThroughRelays() {
    cluster.network.addFilter(
        (source, _, message) ->
            !(source.equals(leader.getAddress()) && message instanceof Publication.RelayOffer));
    long version = commitLargeDelta();
    cluster.simulation.runUntil(() -> !relays.isEmpty(), Nanos.ofSeconds(1));
    leader.machine.killProcess();

    assertThat(waitUntilApplied(cluster.dataNodes, version)).isLessThan(1000);
    assertThat(sentBytes.values()).allMatch(byteCount -> byteCount < 10_000_000);
  }

  @Test
  void nodeBehindTheHistoryOfTheRelaysFetchesASnapshot() {
    Node pausedNode = cluster.dataNodes.getLast();
    long snapshotCount = pausedNode.service.getStats().snapshotCount();
    pausedNode.machine.setPaused(true);
    long version = 0;
    for (int i = 0; i < 3 + DeltaHistory.NODE_HISTORY_BYTES / DELTA_BYTES; i++) {
      version = commitLargeDelta();
    }
    pausedNode.machine.setPaused(false);

    waitUntilApplied(cluster.nodes, version);
    assertThat(pausedNode.service.getStats().snapshotCount()).isEqualTo(snapshotCount + 1);
  }

  private boolean isDataNode(NodeAddress address) {
    return address.host().startsWith("data-");
  }

  private long commitLargeDelta() {
    byte[] bytes = new byte[DELTA_BYTES];
    cluster.simulation.getRandom().nextBytes(bytes);
    Settings settings =
        Settings.EMPTY.withSetting("key", Base64.getEncoder().encodeToString(bytes));
    return leader
        .submitRequest(
            new ControlPlaneCluster.ApplyChanges(
                List.of(new StateChange.PutSettings(settings, Settings.EMPTY))),
            MasterClient.Completion.COMMITTED)
        .version();
  }

  /** Returns the elapsed milliseconds. */
  private long waitUntilApplied(List<Node> nodes, long version) {
    return cluster.runUntil(
        () -> nodes.stream().allMatch(node -> node.getState().version() >= version));
  }
}

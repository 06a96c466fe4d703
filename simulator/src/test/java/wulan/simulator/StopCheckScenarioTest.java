package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.WriteOptions;
import wulan.coordinator.search.routing.Preference;
import wulan.rest.cluster.StopCheckHandler;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;

/** Sets of nodes get SIGTERM together. Every shard must then serve, and metadata must change. */
class StopCheckScenarioTest {
  private static final long SEED = Long.getLong("wulan.seed", 1);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private final List<IndexMetadata> indices = new ArrayList<>();
  private CheckedCluster checked;
  private Simulation simulation;

  /** {@code failedIndex} is a node that has crashed before the check, or -1. */
  @ParameterizedTest
  @CsvSource({
    "3,3,false,1,2,-1",
    "3,4,false,2,1,-1",
    "3,4,false,1,3,0",
    "3,4,false,1,2,6",
    "3,5,true,1,2,-1",
    "3,3,true,1,2,-1",
    "1,4,false,1,3,-1"
  })
  void everyApprovedSetCanStop(
      int masterCount,
      int dataNodeCount,
      boolean mastersHoldData,
      int zoneCount,
      int replicaCount,
      int failedIndex) {
    ClusterShape shape =
        ClusterShape.createShape(dataNodeCount, zoneCount)
            .withMasters(masterCount, mastersHoldData);
    startCluster(SEED, shape, replicaCount, failedIndex);
    List<Integer> approvedMasks =
        IntStream.range(1, 1 << checked.cluster.listNodes().size())
            .filter(mask -> listNodes(mask).stream().allMatch(node -> node.findProcess() != null))
            .filter(mask -> isApproved(listNodes(mask)))
            .boxed()
            .toList();
    assertThat(approvedMasks).isNotEmpty();

    for (int mask : approvedMasks) {
      startCluster(SEED, shape, replicaCount, failedIndex);
      assertServesAfterStop(listNodes(mask));
    }
  }

  /** The check refuses this set, so its nodes must stop one after another. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void masterAndMostOfItsWitnessesStopInOrder(long seed) {
    startCluster(seed, ClusterShape.createShape(3, 1), 2, -1);
    List<SimulatedNode> nodes = new ArrayList<>(checked.cluster.listDataNodes().subList(0, 2));
    nodes.add(checked.cluster.listMasters().get((int) (seed % 3)));
    assertThat(isApproved(nodes)).isFalse();

    assertServesAfterStop(nodes);
  }

  private void startCluster(long seed, ClusterShape shape, int replicaCount, int failedIndex) {
    indices.clear();
    simulation = new Simulation(seed);
    checked = new CheckedCluster(simulation, shape);
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 3, replicaCount, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    writeAllShards(checked.cluster.listMasters().getFirst().getProcess());
    simulation.runFor(Nanos.ofSeconds(1));
    if (failedIndex >= 0) {
      SimulatedNode failed = checked.cluster.listNodes().get(failedIndex);
      var _ = checked.supervisor.holdNode(failed);
      failed.getMachine().losePower();
      simulation.runFor(Nanos.ofSeconds(4));
    }
  }

  private List<SimulatedNode> listNodes(int mask) {
    List<SimulatedNode> nodes = checked.cluster.listNodes();
    return IntStream.range(0, nodes.size())
        .filter(index -> (mask >> index & 1) != 0)
        .mapToObj(nodes::get)
        .toList();
  }

  private boolean isApproved(List<SimulatedNode> nodes) {
    ClusterState state = checked.checker.getLatestState();
    List<NodeInfo> selectedNodes =
        nodes.stream().map(node -> state.getNode(node.getProcess().getIdentity().id())).toList();
    return StopCheckHandler.renderCheck(state, selectedNodes).path("safe").asBoolean();
  }

  private void assertServesAfterStop(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      var _ = checked.supervisor.holdNode(node);
      new SimulatedStop(simulation, node.getProcess()).startStop();
    }
    assertThat(
            simulation.tryRunUntil(
                () -> nodes.stream().allMatch(node -> node.findProcess() == null), TIMEOUT_NANOS))
        .as("the exit of %s", nodes)
        .isTrue();

    List<IndexMetadata> changedIndices = new ArrayList<>();
    IndexMetadata index = indices.getFirst();
    checked.admin.addField(
        checked.cluster.listProcesses().getFirst(), index.uuid(), () -> changedIndices.add(index));
    assertThat(simulation.tryRunUntil(() -> !changedIndices.isEmpty(), TIMEOUT_NANOS))
        .as("a metadata change without %s", nodes)
        .isTrue();
    checked.cluster.listProcesses().forEach(this::writeAllShards);
    for (NodeProcess process : checked.cluster.listProcesses()) {
      checked.documents.searchIndex(
          process, index, Preference.parsePreference("_local"), TIMEOUT_NANOS, false);
    }
    checked.waitUntilAnswered();
    assertThat(checked.documents.takeFailures()).as("failures without %s", nodes).isEmpty();
    checked.checker.checkHistory(checked.history);
  }

  private void writeAllShards(NodeProcess coordinator) {
    IndexMetadata index = indices.getFirst();
    List<String> ids = List.copyOf(CheckedCluster.findIdsByShard(index).values());
    checked.documents.indexDocuments(coordinator, index, ids, WriteOptions.DEFAULT);
    checked.waitUntilAnswered();
  }
}

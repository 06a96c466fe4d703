package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/** Dedicated masters whose disks another program has filled. */
class FullMasterDiskScenarioTest {
  private static final int ENTRIES_PER_SNAPSHOT = 1000;

  private final CheckedCluster checked = new CheckedCluster(new Simulation(1), createShape());
  private IndexMetadata index;

  private static ClusterShape createShape() {
    ClusterShape shape = ClusterShape.createShape(2, 1);
    return new ClusterShape(
        3, 2, false, 1, shape.replication(), shape.storeModel(), ENTRIES_PER_SNAPSHOT);
  }

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(),
        checked.admin.describeIndex("listings", 2, 1, Settings.EMPTY),
        created -> index = created);
    checked.waitUntilGreen(_ -> true);
  }

  @Test
  void changesThatDoNotEnlargeTheStateEndNoMaster() {
    fillDisks(3);

    for (int count = 0; count < ENTRIES_PER_SNAPSHOT; count++) {
      Settings changes = Settings.EMPTY.withSetting("index.blocks.write", count % 2 == 0);
      assertThat(
              submitRequest(
                  new MetadataRequest.UpdateIndexSettings(
                      count + 1, List.of(index.uuid()), changes, false)))
          .isEqualTo(200);
    }

    assertThat(submitRequest(new MetadataRequest.DeleteIndices(List.of(index.uuid()))))
        .isEqualTo(200);
    assertNoMasterHasExited();
  }

  @Test
  void largeDefinitionIsRefusedUntilSpaceIsFree() {
    String words =
        new SplittableRandom(1)
            .longs(20_000)
            .mapToObj(Long::toHexString)
            .collect(Collectors.joining(" "));
    Settings settings = Settings.EMPTY.withSetting("index.analysis.filter.words.stopwords", words);
    fillDisks(3);

    assertThat(submitRequest(checked.admin.describeIndex("large", 1, 0, settings))).isEqualTo(429);

    checked.cluster.listMasters().forEach(node -> node.getMachine().getDisk().setCapacity(1 << 30));
    checked.simulation.runFor(Nanos.ofSeconds(2));
    assertThat(submitRequest(checked.admin.describeIndex("large", 1, 0, settings))).isEqualTo(200);
    assertNoMasterHasExited();
  }

  @Test
  void oneFullDiskOfThreeRefusesNothing() {
    fillDisks(1);

    assertThat(submitRequest(checked.admin.describeIndex("small", 1, 0, Settings.EMPTY)))
        .isEqualTo(200);
    assertNoMasterHasExited();
  }

  private void fillDisks(int masterCount) {
    for (SimulatedNode node : checked.cluster.listMasters().subList(0, masterCount)) {
      SimulatedDisk disk = node.getMachine().getDisk();
      disk.setCapacity(disk.getUsedBytes());
    }
    checked.simulation.runFor(Nanos.ofSeconds(2));
  }

  /** Returns the status of the outcome. */
  private int submitRequest(MasterRequest request) {
    List<Integer> statuses = new ArrayList<>();
    NodeProcess client = getClient();
    client.executeTask(
        () ->
            client
                .getMasterClient()
                .submitRequest(
                    request,
                    MasterClient.Completion.ACKNOWLEDGED,
                    Nanos.ofSeconds(30),
                    Callback.createCallback(
                        _ -> statuses.add(200),
                        failure -> statuses.add(failure.getFailure().status()))));
    checked.waitUntilSolved(() -> statuses.isEmpty() ? "the request has no outcome" : null);
    return statuses.getFirst();
  }

  private void assertNoMasterHasExited() {
    assertThat(checked.cluster.listMasters())
        .allSatisfy(node -> assertThat(node.listIdentities()).hasSize(1));
  }

  private NodeProcess getClient() {
    return checked.cluster.listDataNodes().getFirst().getProcess();
  }
}

package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteResult;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.network.Lane;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.index.IndexMetadata;
import wulan.state.node.ConfirmStoppedRequest;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;

/** A copy of the directory of a shard's only holder starts at another address. */
class CopiedDirectoryScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(5, 1));
  private final SimulatedCluster cluster = checked.cluster;
  private final Simulation simulation = checked.simulation;
  private final SimulatedNode clone = cluster.listDataNodes().getLast();
  private IndexMetadata index;
  private SimulatedNode original;
  private int writeCount;

  @BeforeEach
  void createShard() {
    checked.supervisor.holdNode(clone);
    checked.supervisor.superviseNodes();
    runSeconds(5);
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 1, 0, Settings.EMPTY),
        created -> index = created);
    runSeconds(15);
    original = findPrimaryNode();
    checked.supervisor.holdNode(original);
    assertThat(writeDocument()).isTrue();
    runSeconds(2);
    clone.getMachine().replaceDisk(original.getMachine().getDisk().copyDisk());
    checked.checker.allowDiskRollback(original.getProcess().getIdentity().id());
  }

  @Test
  void outdatedCloneIsNotPromotedAndTheOriginalReturns() {
    assertThat(writeDocument()).isTrue();
    original.getMachine().killProcess();
    clone.startNode();
    runSeconds(30);
    assertThat(findPrimaryNode()).isNull();
    // The clone gets in-sync copies, which the disk of the original lacks.
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("other", 1, 3, Settings.EMPTY),
        _ -> {});
    runSeconds(10);

    checked.checker.allowDiskRollback(clone.getProcess().getIdentity().id());
    original.startNode();
    runSeconds(20);
    assertThat(original.getProcess().services().getClusterService().getStats().refusal())
        .contains("keep this directory")
        .doesNotContain("empty --data-dir");

    clone.getMachine().killProcess();
    runSeconds(30);
    assertThat(findPrimaryNode()).isSameAs(original);
  }

  /** No heartbeat has reported the last write, so only the witnesses know of it. */
  @Test
  void outdatedCloneIsNotPromotedAfterAConfirmedStop() {
    assertThat(writeDocument()).isTrue();
    original.getMachine().killProcess();
    runSeconds(1);
    simulation.<ClusterState>awaitResult(
        callback ->
            cluster
                .listMasters()
                .getFirst()
                .getProcess()
                .services()
                .getAdminClient()
                .submitRequest(
                    new ConfirmStoppedRequest(
                        List.of(original.getName()), checked.checker.getLatestState().version()),
                    MasterClient.Completion.COMMITTED,
                    Nanos.ofSeconds(5),
                    callback),
        Nanos.ofSeconds(10));

    clone.startNode();
    runSeconds(30);

    assertThat(findPrimaryNode()).isNull();
    checked.checker.allowDiskRollback(clone.getProcess().getIdentity().id());
    clone.getMachine().killProcess();
    original.startNode();
    runSeconds(30);
    assertThat(findPrimaryNode()).isSameAs(original);
  }

  @Test
  void cloneWaitsForTheStateLeaseOfAnIsolatedOriginal() {
    isolateOriginal(cluster.listNodes().stream().filter(node -> node != original).toList());
    clone.startNode();
    simulation.runUntil(() -> findPrimaryNode() == clone, Nanos.ofSeconds(30));

    assertThat(original.getProcess().getClusterView().hasLease()).isFalse();
  }

  /** The original has accepted the write with a valid lease, and its fsync ends much later. */
  @Test
  void replacedOriginalAcknowledgesNoWrite() {
    original.getMachine().setDiskStalled(true);
    WriteCall write = startWrite();
    simulation.runFor(Nanos.ofMillis(10));
    original.getMachine().setPaused(true);
    isolateOriginal(cluster.listMasters());
    clone.startNode();
    simulation.runUntil(() -> findPrimaryNode() == clone, Nanos.ofSeconds(30));

    original.getMachine().setLoopStalled(Lane.Kind.STATE, true);
    original.getMachine().setDiskStalled(false);
    original.getMachine().setPaused(false);
    runSeconds(5);

    assertThat(write.getResult() instanceof WriteResult.Success).as("acknowledged").isFalse();
  }

  private void isolateOriginal(List<SimulatedNode> peers) {
    simulation
        .getNetwork()
        .partitionNetwork(
            List.of(original.getAddress()), peers.stream().map(SimulatedNode::getAddress).toList());
  }

  private WriteCall startWrite() {
    return checked
        .documents
        .indexDocuments(
            original.getProcess(), index, List.of("id" + writeCount++), WriteOptions.DEFAULT)
        .getFirst();
  }

  private boolean writeDocument() {
    WriteCall write = startWrite();
    simulation.tryRunUntil(() -> write.getResult() != null, Nanos.ofSeconds(5));
    return write.getResult() instanceof WriteResult.Success;
  }

  private SimulatedNode findPrimaryNode() {
    ClusterState state = checked.checker.getLatestState();
    ShardCopy primary = state.getShard(new ShardId(index.uuid(), 0)).findActivePrimary(state);
    return primary == null ? null : cluster.getNode(state.getNode(primary.nodeId()).getAddress());
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }
}

package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteResult;
import wulan.master.shard.ShardDescriptions;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * A primary crashes while its last replica leaves the in-sync set, and restarts on a disk image
 * that lacks a write of which no heartbeat has told the master.
 */
class LastReplicaScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final CheckedCluster checked =
      new CheckedCluster(simulation, ClusterShape.createShape(3, 1));
  private final List<String> forgetOutcomes = new ArrayList<>();
  private IndexMetadata index;
  private ShardId shardId;
  private SimulatedNode primary;
  private SimulatedNode replica;
  private SimulatedDisk image;
  private long acknowledgedSeqNo;

  @BeforeEach
  void createShard() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(),
        checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY),
        created -> index = created);
    checked.waitUntilGreen(_ -> true);
    checked.admin.updateClusterSetting(
        getClient(), ClusterSettings.ALLOCATION_ENABLE.key(), "none");
    simulation.runFor(Nanos.ofSeconds(2));
    shardId = new ShardId(index.uuid(), 0);
    for (ShardCopy copy : getRouting().copies()) {
      SimulatedNode node = checked.cluster.getNode(getState().getNode(copy.nodeId()).getAddress());
      checked.supervisor.holdNode(node);
      if (copy.allocationId() == getRouting().primaryAllocationId()) {
        primary = node;
      } else {
        replica = node;
      }
    }
  }

  @Test
  void surplusReplicaOfACrashedPrimaryIsPromoted() {
    writeAfterImage();
    primary.getMachine().losePower();

    checked.admin.updateIndexSetting(
        getClient(), index.uuid(), IndexSettings.REPLICA_COUNT.key(), 0);
    restartPrimaryOnImage();

    assertThat(findPrimaryNode()).isSameAs(replica);
    assertThat(getRouting().copies()).hasSize(1);
  }

  @Test
  void replicaWithAFailedStoreIsComparedWithACrashedPrimary() {
    writeAfterImage();
    Cancellable filter = dropMessages(replica, "ReportCopiesRequest");
    replica.getProcess().engine().failOperationAfter(0);
    startWrite();
    simulation.runFor(Nanos.ofMillis(100));
    primary.getMachine().losePower();

    filter.cancelTask();
    restartPrimaryOnImage();

    assertThat(findPrimaryNode()).isSameAs(replica);
  }

  @Test
  void forgettingTheReplicaOfACrashedPrimaryNeedsAConfirmation() {
    writeAfterImage();
    primary.getMachine().losePower();

    forgetReplica();
    restartPrimaryOnImage();

    assertThat(forgetOutcomes).singleElement().asString().contains("--accept-data-loss");
  }

  @Test
  void forgettingTheReplicaRecordsTheWalPositionOfThePrimary() {
    writeAfterImage();
    dropMessages(primary, "WalMark$Store");

    forgetReplica();
    restartPrimaryOnImage();

    assertThat(forgetOutcomes).containsExactly("forgotten");
    assertOldDiskIsDetected();
  }

  /** The WAL position in the request does not cover the write. */
  @Test
  void writeAfterTheRequestForARemovalNeedsAMark() {
    Cancellable filter = dropMessages(primary, "ChangeInSyncRequest");
    Cancellable ackFilter = dropMessages(replica, "StreamMessage$Ack");
    startWrite();
    simulation.runFor(Nanos.ofSeconds(5));
    ackFilter.cancelTask();
    checked.waitUntilAnswered();
    writeAfterImage();

    filter.cancelTask();
    simulation.runUntil(() -> getRouting().findSoleInSyncCopy() != null, Nanos.ofSeconds(2));
    restartPrimaryOnImage();

    assertOldDiskIsDetected();
  }

  /** Drops the messages of {@code type} that the current process of {@code node} sends. */
  private Cancellable dropMessages(SimulatedNode node, String type) {
    int bootCount = node.listIdentities().size();
    return simulation
        .getNetwork()
        .addFilter(
            (source, _, message) ->
                !source.equals(node.getAddress())
                    || node.listIdentities().size() != bootCount
                    || !MessageKinds.computeKind(message).endsWith(type));
  }

  private void writeAfterImage() {
    dropMessages(primary, "Heartbeat");
    image = primary.getMachine().getDisk().copyDisk();
    WriteCall write = startWrite();
    simulation.runUntil(() -> write.getResult() != null, Nanos.ofSeconds(1));
    acknowledgedSeqNo = ((WriteResult.Success) write.getResult()).seqNo();
  }

  private WriteCall startWrite() {
    return checked
        .documents
        .indexDocuments(primary.getProcess(), index, List.of("id"), WriteOptions.DEFAULT)
        .getFirst();
  }

  private void forgetReplica() {
    NodeId nodeId = replica.getProcess().getIdentity().id();
    replica.getMachine().killProcess();
    simulation.runUntil(() -> !getState().getNode(nodeId).online(), Nanos.ofSeconds(1));
    getClient()
        .getMasterClient()
        .submitRequest(
            new ForgetNodeRequest(List.of(nodeId), false),
            MasterClient.Completion.APPLIED_LOCALLY,
            Nanos.ofSeconds(5),
            Callback.createCallback(
                _ -> forgetOutcomes.add("forgotten"),
                failure -> forgetOutcomes.add(failure.getMessage())));
    simulation.runUntil(() -> !forgetOutcomes.isEmpty(), Nanos.ofSeconds(6));
  }

  private void restartPrimaryOnImage() {
    primary.getMachine().losePower();
    simulation.runFor(Nanos.ofSeconds(5));
    checked.checker.allowDiskRollback(primary.listIdentities().getLast().id());
    primary.getMachine().replaceDisk(image);
    primary.startNode();
    simulation.runFor(Nanos.ofSeconds(30));
    SimulatedNode node = findPrimaryNode();
    if (node != null) {
      assertThat(node.getProcess().services().getReplicationService().getDurableSeqNo(shardId))
          .as("the durable seqNo of the primary")
          .isGreaterThanOrEqualTo(acknowledgedSeqNo);
    }
  }

  private void assertOldDiskIsDetected() {
    assertThat(findPrimaryNode()).isNull();
    assertThat(ShardDescriptions.explainMissingPrimary(getState(), shardId))
        .contains("instead of an old one");
  }

  private SimulatedNode findPrimaryNode() {
    ShardCopy copy = getRouting().findActivePrimary(getState());
    return copy == null
        ? null
        : checked.cluster.getNode(getState().getNode(copy.nodeId()).getAddress());
  }

  private NodeProcess getClient() {
    return checked.cluster.listMasters().getFirst().getProcess();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private ShardRouting getRouting() {
    return getState().getShard(shardId);
  }
}

package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteResult;
import wulan.master.shard.ShardDescriptions;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.index.IndexMetadata;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnesses;

/**
 * The counterexamples to simpler rules for promoting a restarted copy. Each test ends with all
 * checks of a random run, which find an acknowledged write that is lost.
 */
class OldDiskScenarioTest {
  /** Far longer than any timeout of the cluster. */
  private static final long LONG_WAIT_NANOS = Nanos.ofSeconds(150);

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(3, 1));
  private final SimulatedCluster cluster = checked.cluster;
  private final Simulation simulation = checked.simulation;
  private final Map<SimulatedNode, Runnable> restarts = new LinkedHashMap<>();
  private IndexMetadata index;
  private ShardId shardId;
  private SimulatedNode primary;
  private SimulatedNode replica;
  private int writeCount;

  @AfterEach
  void verifyGuarantees() {
    List.copyOf(restarts.keySet()).forEach(this::startNode);
    checked.verifyGuarantees(() -> List.of(index));
  }

  @Test
  void diskRolledBackWithinAHeartbeatWaitsForTheOtherCopy() {
    createShard(1);
    SimulatedDisk image = copyDisk(replica);
    writeWithoutMasters();
    stopNodes(primary, replica);
    cluster.listMasters().forEach(this::startNode);
    restoreDisk(replica, image);

    assertShardWaits(
        "node [" + primary + "]", "`wulan admin forget " + primary + " --accept-data-loss`");

    startNode(primary);
    assertPromoted(primary, true);
  }

  @Test
  void cleanShutdownLetsOneCopyStartAlone() {
    createShard(1);
    recordCleanShutdown(replica);
    stopNodes(primary, replica);

    startNode(replica);

    assertPromoted(replica, true);
  }

  /** A flag that only says that the shutdown was clean would accept this image. */
  @Test
  void imageFromBeforeACleanShutdownWaits() {
    createShard(1);
    SimulatedDisk image = copyDisk(replica);
    recordCleanShutdown(replica);
    stopNodes(primary, replica);

    restoreDisk(replica, image);

    assertShardWaits("without a clean shutdown");
  }

  /** A token of any boot would accept this backup. */
  @Test
  void coldBackupWaitsAfterLaterWrites() {
    createShard(1);
    recordCleanShutdown(replica);
    stopNodes(replica);
    SimulatedDisk backup = copyDisk(replica);
    startNode(replica);
    checked.waitUntilGreen(_ -> true);
    writeWithoutMasters();
    stopNodes(primary, replica);
    cluster.listMasters().forEach(this::startNode);

    restoreDisk(replica, backup);

    assertShardWaits("node [" + primary + "]", "instead of an old one");
  }

  @Test
  void tokenSurvivesRestartsThatWriteNothing() {
    createShard(1);
    recordCleanShutdown(replica);
    stopNodes(primary, replica);
    replica.getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    startNode(replica);
    checked.waitUntilSolved(checked.health::findNodeProblem);
    stopNodes(replica);
    assertThat(getRouting().findActivePrimary(getState())).isNull();
    replica.getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);

    startNode(replica);

    assertPromoted(replica, true);
  }

  @Test
  void twoReportsOfThreeSufficeAndTheHighestLogWins() {
    createShard(2);
    SimulatedNode third = findNodeOtherThan(primary, replica);
    SimulatedDisk image = copyDisk(primary);
    writeWithoutMasters();
    stopNodes(primary, replica, third);
    cluster.listMasters().forEach(this::startNode);
    restoreDisk(primary, image);
    assertShardWaits("node [" + replica + "]", "node [" + third + "]");

    startNode(replica);

    assertPromoted(replica, true);
  }

  /** Two old disks are outside the promises, so the final checks must accept these files. */
  @Test
  void intactCopyRetainsItsFilesAfterTwoOldDisksHaveElectedAPrimary() {
    createShard(2);
    SimulatedNode third = findNodeOtherThan(primary, replica);
    Map<SimulatedNode, SimulatedDisk> images =
        Map.of(replica, copyDisk(replica), third, copyDisk(third));
    writeWithoutMasters();
    writeDocument();
    simulation.runFor(Nanos.ofSeconds(2));
    stopNodes(primary, replica, third);
    cluster.listMasters().forEach(this::startNode);
    for (SimulatedNode node : List.of(replica, third)) {
      checked.checker.getDamage().recordDamage(node.listIdentities(), false, getState());
      restoreDisk(node, images.get(node));
    }
    simulation.runFor(Nanos.ofSeconds(30));

    startNode(primary);
    simulation.runFor(Nanos.ofSeconds(30));

    assertThat(getRouting().getHistoryStartTerm()).isZero();
    assertThat(getRouting().retainedFiles()).hasSize(1);
  }

  @Test
  void emptyDiskWithTheSameNameAndAddressIsAReport() {
    createShard(1);
    stopNodes(primary, replica);
    startNode(replica);

    restoreDisk(primary, new SimulatedDisk());

    assertPromoted(replica, false);
  }

  /** Without proof, the unacknowledged operation of the primary would count as retained files. */
  @Test
  void emptyDiskAmongThreeCopiesWaitsForTheSecondIntactOne() {
    restartWithoutThePrimaryAndWithOneEmptyDisk();
    simulation.runFor(Nanos.ofSeconds(10));

    startNode(primary);

    assertPromoted(primary, true);
  }

  @Test
  void emptyDiskAmongThreeCopiesWaitsOnlyUntilATimeout() {
    restartWithoutThePrimaryAndWithOneEmptyDisk();

    simulation.runFor(Nanos.ofSeconds(30));

    assertPromoted(replica, false);
  }

  @Test
  @ExpectedToFail(
      value = "An unacknowledged tail looks like writes that a second bad disk has lost.",
      withExceptions = AssertionError.class)
  void lateCopyWithAnUnacknowledgedOperationNeedsNoOperator() {
    restartWithoutThePrimaryAndWithOneEmptyDisk();
    simulation.runFor(Nanos.ofSeconds(60));

    startNode(primary);
    simulation.runFor(Nanos.ofSeconds(30));

    assertThat(getRouting().retainedFiles()).isEmpty();
  }

  private void restartWithoutThePrimaryAndWithOneEmptyDisk() {
    createShard(2);
    SimulatedNode third = findNodeOtherThan(primary, replica);
    stopNodes(cluster.listMasters().toArray(SimulatedNode[]::new));
    stopNodes(replica, third);
    startWrite();
    simulation.runFor(Nanos.ofMillis(20));
    stopNodes(primary);
    cluster.listMasters().forEach(this::startNode);
    startNode(replica);
    restoreDisk(third, new SimulatedDisk());
  }

  @Test
  void oldDiskIsAReportButIsNotPromoted() {
    createShard(1);
    SimulatedDisk image = copyDisk(primary);
    writeDocument();
    simulation.runFor(Nanos.ofSeconds(2));
    stopNodes(primary, replica);
    restoreDisk(primary, image);
    assertShardWaits("node [" + replica + "]");

    startNode(replica);

    assertPromoted(replica, false);
  }

  @Test
  void forgetEndsTheWaitOnlyWithAConfirmation() {
    createShard(1);
    NodeId primaryId = primary.getProcess().getIdentity().id();
    stopNodes(primary, replica);
    startNode(replica);
    assertShardWaits("`wulan admin forget " + primary + " --accept-data-loss`");

    assertThatThrownBy(() -> forgetNode(primaryId, false))
        .hasMessageContaining("--accept-data-loss");
    forgetNode(primaryId, true);

    assertPromoted(replica, false);
  }

  @Test
  void forgetRefusesToDiscardTheLastInSyncCopy() {
    createShard(1);
    NodeId primaryId = primary.getProcess().getIdentity().id();
    stopNodes(replica);
    writeDocument();
    stopNodes(primary);
    startNode(replica);
    assertShardWaits("node [" + primary + "]", "accept-data-loss --index listings --shard 0");

    assertThatThrownBy(() -> forgetNode(primaryId, false))
        .hasMessageContaining("[listings][0]")
        .hasMessageContaining("--accept-data-loss");
  }

  @Test
  void currentDiskOfTheOnlyCopyReturnsAfterAnOldOne() {
    createShard(0);
    SimulatedDisk image = copyDisk(primary);
    writeDocument();
    simulation.runFor(Nanos.ofSeconds(2));
    stopNodes(primary);
    SimulatedDisk currentDisk = copyDisk(primary);
    restoreDisk(primary, image);
    assertShardWaits("instead of an old one");
    stopNodes(primary);
    startNode(primary);
    assertShardWaits("instead of an old one");
    stopNodes(primary);

    restoreDisk(primary, currentDisk);

    assertPromoted(primary, false);
  }

  /** Without a mark on a witness, nothing outside the disk knows of the last write. */
  @Test
  void onlyCopyRolledBackDuringAMasterOutageWaits() {
    createShard(1);
    stopNodes(replica);
    writeDocument();
    simulation.runFor(Nanos.ofSeconds(2));
    SimulatedDisk image = copyDisk(primary);
    writeWithoutMasters();

    assertImageIsRefused(image);
  }

  @Test
  void onlyCopyRolledBackWithinAHeartbeatWaits() {
    createShard(0);
    SimulatedDisk image = copyDisk(primary);
    writeDocumentAndStopAtOnce();

    assertImageIsRefused(image);
  }

  @Test
  void onlyCopyRecoversFromAPowerLossOfAllNodesWithoutOneWitness() {
    createShard(0);
    writeWithoutMasters();
    cluster.listDataNodes().forEach(node -> node.getMachine().losePower());
    stopNodes(cluster.listDataNodes().toArray(SimulatedNode[]::new));

    cluster.listMasters().forEach(this::startNode);
    startNode(findNodeOtherThan(primary, primary));
    startNode(primary);

    assertPromoted(primary, false);
  }

  /** The new witnesses have no mark of the write, so the replacement must carry its position. */
  @Test
  void replacedWitnessesStillExposeAnOldDisk() {
    createShard(0);
    SimulatedDisk image = copyDisk(primary);
    writeDocument();
    List<SimulatedNode> witnesses = listDataNodeWitnesses();
    stopNodes(witnesses.toArray(SimulatedNode[]::new));
    checked.waitUntilSolved(() -> listDataNodeWitnesses().isEmpty() ? null : "no replacement");
    assertThat(getWitnesses().walPosition()).isPositive();
    witnesses.forEach(this::startNode);

    assertImageIsRefused(image);
  }

  @Test
  void onlyCopyWaitsForItsWitnessesUntilTheOperatorConfirms() {
    createShard(0);
    List<SimulatedNode> witnesses = listDataNodeWitnesses();
    List<NodeId> ids =
        witnesses.stream().map(node -> node.getProcess().getIdentity().id()).toList();
    stopNodes(cluster.listDataNodes().toArray(SimulatedNode[]::new));
    startNode(primary);
    assertShardWaits("the witnesses", witnesses.getFirst().getName(), "--accept-data-loss");
    forgetNode(ids.getFirst(), false);
    assertShardWaits("the witnesses [" + witnesses.getLast() + "]");

    assertThatThrownBy(() -> forgetNode(ids.getLast(), false))
        .hasMessageContaining("[listings][0]");
    forgetNode(ids.getLast(), true);

    assertPromoted(primary, false);
  }

  @Test
  void onlyCopyTakesWritesWhileEachOtherDataNodeFailsInTurn() {
    createShard(0);
    for (SimulatedNode witness : listDataNodeWitnesses()) {
      stopNodes(witness);
      writeDocument();
    }

    assertThat(listDataNodeWitnesses()).isEmpty();
  }

  /** Restarts the only in-sync copy on {@code image}, and then on its current disk. */
  @Test
  void onlyCopyServesAfterItsSegmentsAreCopiedIntoANewWalDirectory() throws IOException {
    createShard(0);
    writeDocument();
    stopNodes(primary);
    Disk originalWal = copyDisk(primary).getRoot().openDirectory("wal");
    Disk wal = primary.getMachine().getDisk().getRoot().openDirectory("wal");
    for (String name : wal.listFiles()) {
      wal.deleteFile(name);
    }
    wal.syncDirectory();
    checked.checker.allowDiskRollback(primary.listIdentities().getLast().id());
    startNode(primary);
    assertShardWaits("old");

    stopNodes(primary);
    for (String name : originalWal.listFiles()) {
      if (name.startsWith("segment-")) {
        DiskFile source = originalWal.openFile(name);
        DiskFile target = wal.openFile(name);
        target.writeBytes(0, ByteBuffer.wrap(source.readBytes(0, (int) source.getSize())));
        target.syncFile();
      }
    }
    startNode(primary);

    assertPromoted(primary, false);
  }

  private void assertImageIsRefused(SimulatedDisk image) {
    stopNodes(primary);
    SimulatedDisk currentDisk = copyDisk(primary);
    cluster.listMasters().stream().filter(restarts::containsKey).forEach(this::startNode);
    restoreDisk(primary, image);
    assertShardWaits("instead of an old one");
    stopNodes(primary);
    startNode(primary);
    assertShardWaits("instead of an old one");
    stopNodes(primary);

    restoreDisk(primary, currentDisk);

    assertPromoted(primary, false);
  }

  /** No heartbeat follows the write. */
  private void writeDocumentAndStopAtOnce() {
    WriteCall write = startWrite();
    simulation.tryRunUntil(() -> write.getResult() != null, Nanos.ofSeconds(5));
    primary.getMachine().killProcess();
    assertThat(write.getResult()).isInstanceOf(WriteResult.Success.class);
  }

  private WalWitnesses getWitnesses() {
    return getRouting().findSoleInSyncCopy().findUnreadWitnesses(getState());
  }

  private List<SimulatedNode> listDataNodeWitnesses() {
    return getWitnesses().nodeIds().stream()
        .map(nodeId -> cluster.getNode(getState().getNode(nodeId).getAddress()))
        .filter(SimulatedNode::isDataNode)
        .toList();
  }

  private void createShard(int replicaCount) {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(),
        checked.admin.describeIndex("listings", 1, replicaCount, Settings.EMPTY),
        created -> index = created);
    checked.waitUntilGreen(_ -> true);
    shardId = new ShardId(index.uuid(), 0);
    primary = getNode(getRouting().findActivePrimary(getState()));
    replica =
        getRouting().copies().stream()
            .map(this::getNode)
            .filter(node -> node != primary)
            .findFirst()
            .orElse(null);
    writeDocument();
    simulation.runFor(Nanos.ofSeconds(2));
  }

  private WriteCall startWrite() {
    return checked
        .documents
        .indexDocuments(
            primary.getProcess(), index, List.of("id" + writeCount++), WriteOptions.DEFAULT)
        .getFirst();
  }

  private void writeDocument() {
    WriteCall write = startWrite();
    checked.waitUntilAnswered();
    assertThat(write.getResult()).isInstanceOf(WriteResult.Success.class);
  }

  /** The masters learn no WAL position of this write, so no disk that lacks it looks old. */
  private void writeWithoutMasters() {
    stopNodes(cluster.listMasters().toArray(SimulatedNode[]::new));
    writeDocument();
  }

  private void recordCleanShutdown(SimulatedNode node) {
    NodeProcess process = node.getProcess();
    simulation.<ClusterState>awaitResult(
        done ->
            process.executeTask(
                () -> process.services().recordCleanShutdown(Nanos.ofSeconds(2), done)),
        Nanos.ofSeconds(3));
  }

  private void forgetNode(NodeId nodeId, boolean acceptDataLoss) {
    simulation.<ClusterState>awaitResult(
        done ->
            getClient()
                .getMasterClient()
                .submitRequest(
                    new ForgetNodeRequest(List.of(nodeId), acceptDataLoss),
                    MasterClient.Completion.APPLIED_LOCALLY,
                    Nanos.ofSeconds(5),
                    done),
        Nanos.ofSeconds(6));
  }

  private void stopNodes(SimulatedNode... nodes) {
    for (SimulatedNode node : nodes) {
      node.getMachine().killProcess();
      restarts.computeIfAbsent(node, checked.supervisor::holdNode);
    }
  }

  private void startNode(SimulatedNode node) {
    restarts.remove(node).run();
  }

  private void restoreDisk(SimulatedNode node, SimulatedDisk disk) {
    checked.checker.allowDiskRollback(node.listIdentities().getLast().id());
    node.getMachine().replaceDisk(disk);
    startNode(node);
  }

  private void assertShardWaits(String... reasons) {
    simulation.runFor(LONG_WAIT_NANOS);
    assertThat(getRouting().findActivePrimary(getState())).isNull();

    assertThat(ShardDescriptions.explainMissingPrimary(getState(), shardId)).contains(reasons);
  }

  private void assertPromoted(SimulatedNode node, boolean proven) {
    simulation.runFor(Nanos.ofSeconds(10));
    ShardRouting routing = getRouting();
    assertThat(routing.findActivePrimary(getState())).isNotNull();
    assertThat(getNode(routing.findActivePrimary(getState()))).isSameAs(node);
    assertThat(routing.getHistoryStartTerm()).isEqualTo(proven ? 0 : routing.primaryTerm());
  }

  private static SimulatedDisk copyDisk(SimulatedNode node) {
    return node.getMachine().getDisk().copyDisk();
  }

  private SimulatedNode findNodeOtherThan(SimulatedNode first, SimulatedNode second) {
    return cluster.listDataNodes().stream()
        .filter(node -> node != first && node != second)
        .findFirst()
        .orElseThrow();
  }

  private NodeProcess getClient() {
    return cluster.listMasters().getFirst().getProcess();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private ShardRouting getRouting() {
    return getState().getShard(shardId);
  }

  private SimulatedNode getNode(ShardCopy copy) {
    return cluster.getNode(getState().getNode(copy.nodeId()).getAddress());
  }
}

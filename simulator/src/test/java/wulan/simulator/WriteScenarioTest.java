package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.WriteOptions;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Cancellable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Rpc;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.admin.MetadataRequest;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/**
 * Blocks, relocations and retried bulk items in a whole cluster. Each test ends with all checks of
 * a run.
 */
class WriteScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(3, 1));
  private final Simulation simulation = checked.simulation;
  private final List<IndexMetadata> indices = new ArrayList<>();
  private boolean blockAcknowledged;
  private long lastRequestId;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    Settings settings = Settings.EMPTY.withSetting(IndexSettings.REFRESH_INTERVAL.key(), "20s");
    checked.admin.createIndex(
        getClient(), checked.admin.describeIndex("listings", 1, 1, settings), indices::add);
    checked.waitUntilGreen(_ -> true);
    sendItems(RefreshPolicy.NONE, new WriteItem.Index(createSource(0)));
    checked.waitUntilAnswered();
  }

  @AfterEach
  void verifyGuarantees() {
    setBlock(false);
    checked.waitUntilAnswered();
    checked.verifyGuarantees(() -> indices);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOpIsNotSentAgainAfterFailover(boolean deletes) {
    List<WriteCall> calls =
        sendItems(
            RefreshPolicy.WAIT_FOR,
            new WriteItem.Update(createSource(0), createSource(0), true, false),
            deletes
                ? new WriteItem.Delete()
                : new WriteItem.Update(createSource(1), null, true, false));
    simulation.runFor(Nanos.ofMillis(200));
    assertThat(calls.getFirst().getResult()).isNull();

    getPrimary().getMachine().losePower();
    checked.waitUntilAnswered();

    assertThat(calls)
        .extracting(call -> ((WriteResult.Success) call.getResult()).kind())
        .containsExactly(
            WriteResult.Kind.NOOP, deletes ? WriteResult.Kind.DELETED : WriteResult.Kind.UPDATED);
  }

  @Test
  void writeThatIsDelayedPastAcknowledgedBlockIsRefused() {
    Cancellable delay =
        simulation
            .getNetwork()
            .addDelayRule(
                (_, _, message) ->
                    MessageKinds.carriesWriteItems(message) ? Nanos.ofSeconds(1) : 0);
    WriteCall write = sendItems(RefreshPolicy.NONE, new WriteItem.Delete()).getFirst();
    simulation.runFor(Nanos.ofMillis(10));
    delay.cancelTask();

    setBlock(true);
    checked.waitUntilAnswered();

    assertThat(blockAcknowledged).isTrue();
    assertThat(((WriteResult.Failed) write.getResult()).failure().status()).isEqualTo(403);
  }

  @Test
  void firstAttemptThatArrivesAfterItsConflictAndManyNoOpsIsRefused() {
    SimulatedNetwork network = simulation.getNetwork();
    AtomicBoolean delayed = new AtomicBoolean();
    network.addDelayRule(
        (source, destination, message) -> {
          if (!MessageKinds.carriesWriteItems(message) || delayed.getAndSet(true)) {
            return 0;
          }
          network.resetConnection(source, destination, Lane.Kind.DATA);
          return Nanos.ofSeconds(10);
        });
    WriteCall create =
        sendItems(RefreshPolicy.NONE, new WriteItem.Create(createSource(1))).getFirst();
    checked.waitUntilAnswered();
    assertThat(((WriteResult.Failed) create.getResult()).failure().status()).isEqualTo(409);
    sendItems(RefreshPolicy.NONE, new WriteItem.Delete());
    for (int i = 0; i < 1100; i++) {
      WriteItem.Action update = new WriteItem.Update(createSource(0), null, true, false);
      checked.documents.sendItems(
          getPrimary().getProcess(),
          indices.getFirst(),
          List.of(new WriteItem("missing-" + i, null, update, WriteItem.Condition.NONE)),
          WriteOptions.DEFAULT);
    }
    simulation.runFor(Nanos.ofSeconds(11));

    WriteCall delete = sendItems(RefreshPolicy.NONE, new WriteItem.Delete()).getFirst();
    checked.waitUntilAnswered();
    assertThat(((WriteResult.Success) delete.getResult()).kind())
        .isEqualTo(WriteResult.Kind.NOT_FOUND);
  }

  @Test
  void blockIsAcknowledgedOnlyAfterWriteInFlightIsCommitted() {
    SimulatedNode primary = getPrimary();
    primary.getMachine().setDiskStalled(true);
    WriteCall write = sendItems(RefreshPolicy.NONE, new WriteItem.Delete()).getFirst();
    simulation.runFor(Nanos.ofMillis(50));

    setBlock(true);
    simulation.runFor(Nanos.ofMillis(500));

    assertThat(IndexBlock.WRITE.isSet(getState().getIndex("listings").metadata())).isTrue();
    assertThat(blockAcknowledged).isFalse();
    primary.getMachine().setDiskStalled(false);
    checked.waitUntilAnswered();
    assertThat(blockAcknowledged).isTrue();
    assertThat(write.getResult()).isInstanceOf(WriteResult.Success.class);
  }

  @Test
  void drainFollowsFailover() {
    getPrimary().getMachine().setDiskStalled(true);
    WriteCall write = sendItems(RefreshPolicy.NONE, new WriteItem.Delete()).getFirst();
    simulation.runFor(Nanos.ofMillis(50));
    setBlock(true);
    simulation.runFor(Nanos.ofMillis(500));

    SimulatedNode primary = getPrimary();
    primary.getMachine().losePower();
    primary.getMachine().setDiskStalled(false);
    checked.waitUntilAnswered();

    assertThat(blockAcknowledged).isTrue();
    assertThat(((WriteResult.Failed) write.getResult()).failure().status()).isEqualTo(403);
  }

  @Test
  void writeThatWaitsForARefreshSucceedsAcrossARelocation() {
    releaseStartOfLog();
    WriteCall write = sendItems(RefreshPolicy.WAIT_FOR, new WriteItem.Delete()).getFirst();
    simulation.runFor(Nanos.ofMillis(100));
    assertThat(write.getResult()).isNull();

    relocatePrimary();

    assertThat(write.getResult()).isInstanceOf(WriteResult.Success.class);
  }

  /** The write reaches the paused primary. */
  @Test
  void writeThatIsQueuedDuringAHandOverSucceeds() {
    releaseStartOfLog();
    sendItems(RefreshPolicy.NONE, new WriteItem.Index(createSource(1)));
    checked.waitUntilAnswered();
    sendImport(getPrimary().getProcess(), 1);
    checked.waitUntilAnswered();
    List<WriteCall> writes = new ArrayList<>();
    simulation
        .getNetwork()
        .addDelayRule(
            (_, _, message) -> {
              String kind = MessageKinds.computeKind(message);
              if (kind.endsWith("HandOverRequest") && writes.isEmpty()) {
                writes.addAll(sendItems(RefreshPolicy.NONE, new WriteItem.Delete()));
              }
              return kind.endsWith("HandOverRequest") || kind.endsWith("WriteResponse")
                  ? Nanos.ofMillis(200)
                  : 0;
            });

    relocatePrimary();

    assertThat(writes.getFirst().getResult()).isInstanceOf(WriteResult.Success.class);
  }

  /** The new field of the last item delays its part, until the master receives the change. */
  @Test
  void importOfSeveralPartsSucceedsAcrossARelocation() {
    releaseStartOfLog();
    long lossEndNanos = simulation.getNanos() + Nanos.ofSeconds(3);
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                simulation.getNanos() > lossEndNanos
                    || !MessageKinds.computeKind(message).endsWith("MappingRequest"));
    List<WriteItem> items = new ArrayList<>(createImport(100));
    byte[] source = Json.toBytes(Json.createObject().put("added", 1));
    items.add(new WriteItem("last", null, new WriteItem.Index(source), WriteItem.Condition.NONE));
    List<WriteCall> writes =
        checked.documents.sendItems(getClient(), indices.getFirst(), items, WriteOptions.DEFAULT);
    simulation.runFor(Nanos.ofMillis(200));

    relocatePrimary();

    assertThat(writes).allMatch(write -> write.getResult() instanceof WriteResult.Success);
  }

  /** The only other copy has recovered since the write was executed. */
  @Test
  void writeSucceedsIfItsPrimaryFailsJustAfterARecovery() {
    releaseStartOfLog();
    setReplicaCount(0);
    Cancellable loss =
        simulation
            .getNetwork()
            .addDelayRule(
                (_, _, message) ->
                    message instanceof Rpc.Reply reply
                            && reply.result() instanceof WriteResponse response
                            && response.shards().getFirst() instanceof WriteResponse.Completed
                        ? Nanos.ofSeconds(50)
                        : 0);
    WriteCall write = sendItems(RefreshPolicy.WAIT_FOR, new WriteItem.Delete()).getFirst();
    simulation.runFor(Nanos.ofMillis(100));
    setReplicaCount(1);
    assertThat(write.getResult()).isNull();
    loss.cancelTask();

    SimulatedNode primary = getPrimary();
    Runnable restart = checked.supervisor.holdNode(primary);
    primary.getMachine().losePower();
    checked.waitUntilAnswered();
    restart.run();

    assertThat(write.getResult())
        .isInstanceOfSatisfying(
            WriteResult.Success.class,
            success -> assertThat(success.kind()).isEqualTo(WriteResult.Kind.DELETED));
  }

  private void setReplicaCount(int replicaCount) {
    IndexUuid uuid = indices.getFirst().uuid();
    checked.admin.updateIndexSetting(
        getClient(), uuid, IndexSettings.REPLICA_COUNT.key(), replicaCount);
    simulation.runUntil(
        () ->
            getState().getShard(new ShardId(uuid, 0)).listActiveCopies(getState()).size()
                == replicaCount + 1,
        Nanos.ofSeconds(10));
    simulation.runFor(Nanos.ofMillis(100));
  }

  /** A new copy then recovers from files, and needs the request table from the primary. */
  private void releaseStartOfLog() {
    for (int i = 0; i < 5; i++) {
      sendImport(getClient(), 20);
      simulation.runFor(Nanos.ofSeconds(1));
    }
  }

  private void sendImport(NodeProcess process, int itemCount) {
    checked.documents.sendItems(
        process, indices.getFirst(), createImport(itemCount), WriteOptions.DEFAULT);
  }

  private static List<WriteItem> createImport(int itemCount) {
    byte[] source = Json.toBytes(Json.createObject().put("text", "x".repeat(4000)));
    return IntStream.range(0, itemCount)
        .mapToObj(
            i ->
                new WriteItem(
                    "item-" + i, null, new WriteItem.Index(source), WriteItem.Condition.NONE))
        .toList();
  }

  private void relocatePrimary() {
    ShardId shardId = new ShardId(indices.getFirst().uuid(), 0);
    ShardRouting routing = getState().getShard(shardId);
    NodeId targetId =
        checked.cluster.listDataNodes().stream()
            .map(node -> node.getProcess().getIdentity().id())
            .filter(id -> routing.copies().stream().noneMatch(copy -> copy.nodeId().equals(id)))
            .findFirst()
            .orElseThrow();
    checked.admin.submitRequest(
        getClient(),
        new MoveCopyRequest(shardId, routing.primaryAllocationId(), targetId),
        _ -> {});
    simulation.runUntil(
        () -> getState().getShard(shardId).primaryTerm() > routing.primaryTerm(),
        Nanos.ofSeconds(10));
    checked.waitUntilAnswered();
  }

  private List<WriteCall> sendItems(RefreshPolicy refresh, WriteItem.Action... actions) {
    return checked.documents.sendItems(
        getClient(),
        indices.getFirst(),
        List.of(actions).stream()
            .map(action -> new WriteItem("listing", null, action, WriteItem.Condition.NONE))
            .toList(),
        new WriteOptions(Nanos.ofSeconds(60), refresh, 1));
  }

  private void setBlock(boolean blocked) {
    checked.admin.submitRequest(
        getClient(),
        new MetadataRequest.UpdateIndexSettings(
            ++lastRequestId,
            List.of(indices.getFirst().uuid()),
            Settings.EMPTY.withSetting(IndexBlock.WRITE.getKey(), blocked),
            false),
        _ -> blockAcknowledged = blocked);
  }

  private NodeProcess getClient() {
    return checked.cluster.listMasters().getFirst().getProcess();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private SimulatedNode getPrimary() {
    ClusterState state = getState();
    ShardId shardId = new ShardId(indices.getFirst().uuid(), 0);
    return checked.cluster.getNode(
        state.getNode(state.getShard(shardId).findActivePrimary(state).nodeId()).getAddress());
  }

  private static byte[] createSource(int flag) {
    return Json.toBytes(Json.createObject().put("flag", flag));
  }
}

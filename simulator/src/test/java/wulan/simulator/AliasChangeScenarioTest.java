package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ReadOutcome;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexResolver;
import wulan.state.settings.Settings;

/**
 * Writes through the alias {@code listings} that are in flight while it leaves index {@code old}.
 */
class AliasChangeScenarioTest {
  private static final Alias ALIAS = new Alias("listings", null, null, null, null, null);
  private static final Alias WRITE_ALIAS = new Alias("listings", null, null, null, true, null);

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(3, 1));
  private final Simulation simulation = checked.simulation;
  private final List<WriteOutcome> outcomes = new ArrayList<>();
  private boolean acknowledged;
  private long lastRequestId;

  @BeforeEach
  void createIndices() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    for (String name : List.of("old", "new")) {
      checked.admin.createIndex(
          getClient(), checked.admin.describeIndex(name, 1, 0, Settings.EMPTY), _ -> {});
      checked.waitUntilGreen(_ -> true);
    }
    updateAliases(new AliasAction.Add(List.of("old"), ALIAS));
    checked.waitUntilAnswered();
    acknowledged = false;
  }

  @Test
  void writeThatIsDelayedPastAnAcknowledgedMoveGoesToTheNewIndex() {
    sendDelayedWrites(createWrite("listings", 1));

    moveAlias();
    waitForAcknowledgementBeforeOutcomes();

    assertThat(outcomes).extracting(WriteOutcome::index).containsExactly("new");
    assertThat(readFlag("new")).isEqualTo(1);
    assertThat(readFlag("old")).isNull();
  }

  @Test
  void writeThatIsDelayedPastANewWriteIndexGoesToThatIndex() {
    sendDelayedWrites(createWrite("listings", 1));

    updateAliases(new AliasAction.Add(List.of("new"), WRITE_ALIAS));
    waitForAcknowledgementBeforeOutcomes();

    assertThat(readFlag("new")).isEqualTo(1);
    assertThat(readFlag("old")).isNull();
  }

  @Test
  void writeThatIsDelayedPastTheRemovalOfItsAliasIsNotExecuted() {
    sendDelayedWrites(createWrite("listings", 1));

    updateAliases(new AliasAction.Remove(List.of("*"), List.of("listings"), null));
    waitForAcknowledgementBeforeOutcomes();

    assertThat(((WriteResult.Failed) outcomes.getFirst().result()).failure().status())
        .isEqualTo(404);
    assertThat(readFlag("old")).isNull();
  }

  @Test
  void writeByTheIndexNameIsNotRerouted() {
    sendDelayedWrites(createWrite("old", 1));

    moveAlias();
    waitForAcknowledgementBeforeOutcomes();

    assertThat(readFlag("old")).isEqualTo(1);
  }

  @Test
  void reroutedItemDoesNotOverwriteALaterItemThatNamesTheNewIndex() {
    sendDelayedWrites(createWrite("listings", 1), createWrite("new", 2));

    moveAlias();
    waitForAcknowledgementBeforeOutcomes();

    assertThat(outcomes)
        .extracting(outcome -> ((WriteResult.Success) outcome.result()).version())
        .containsExactly(1L, 2L);
    assertThat(readFlag("new")).isEqualTo(2);
  }

  @Test
  void retryOfAnExecutedWriteIsNotExecutedInTheNewIndex() {
    Cancellable loss =
        simulation
            .getNetwork()
            .addFilter(
                (_, _, message) ->
                    !(message instanceof Rpc.Reply reply
                        && reply.result() instanceof WriteResponse response
                        && response.shards().getFirst() instanceof WriteResponse.Completed));
    sendWrites(createWrite("listings", 1));
    simulation.runFor(Nanos.ofMillis(100));

    moveAlias();
    simulation.runUntil(() -> acknowledged, Nanos.ofSeconds(1));
    assertThat(outcomes).isEmpty();
    loss.cancelTask();
    checked.waitUntilAnswered();

    assertThat(((WriteResult.Success) outcomes.getFirst().result()).version()).isEqualTo(1);
    assertThat(readFlag("old")).isEqualTo(1);
    assertThat(readFlag("new")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "write index", "created index"})
  void changeIsAcknowledgedOnlyAfterTheWriteInFlightIsCommitted(String change) {
    SimulatedMachine primary = getPrimary("old").getMachine();
    primary.setDiskStalled(true);
    sendWrites(createWrite("listings", 1));
    simulation.runFor(Nanos.ofMillis(50));

    switch (change) {
      case "move" -> moveAlias();
      case "write index" -> updateAliases(new AliasAction.Add(List.of("new"), WRITE_ALIAS));
      default -> createWriteIndex();
    }
    simulation.runFor(Nanos.ofMillis(500));

    assertThat(IndexResolver.findWriteTarget(getClient().getState(), "listings", null).index())
        .isNotEqualTo(getClient().getState().getIndex("old"));
    assertThat(acknowledged).isFalse();
    primary.setDiskStalled(false);
    checked.waitUntilAnswered();
    assertThat(acknowledged).isTrue();
    assertThat(readFlag("old")).isEqualTo(1);
  }

  @Test
  void cutOffPrimaryExecutesNoWriteThatArrivesAfterAnAcknowledgedMove() {
    NodeAddress primary = getPrimary("old").getProcess().getIdentity().address();
    sendDelayedWrites(Nanos.ofSeconds(20), createWrite("listings", 1));
    Cancellable partition =
        simulation
            .getNetwork()
            .addFilter(
                (source, destination, message) ->
                    !(source.equals(primary) || destination.equals(primary))
                        || MessageKinds.carriesWriteItems(message));
    moveAlias();
    simulation.runUntil(() -> acknowledged, Nanos.ofSeconds(19));
    simulation.runFor(Nanos.ofSeconds(21));

    partition.cancelTask();
    checked.waitUntilGreen(_ -> true);
    checked.waitUntilAnswered();

    assertThat(readFlag("old")).isNull();
    assertThat(readFlag("new")).isEqualTo(1);
  }

  @Test
  void refreshWaitsForTheUncommittedWritesOfItsPrimary() {
    SimulatedMachine primary = getPrimary("old").getMachine();
    primary.setDiskStalled(true);
    sendWrites(createWrite("listings", 1));
    simulation.runFor(Nanos.ofMillis(50));
    ShardId shardId = new ShardId(getClient().getState().getIndex("old").metadata().uuid(), 0);
    List<Unit> refreshes = new ArrayList<>();
    checked.history.<Unit>sendRequest(
        getClient(),
        "refresh",
        callback ->
            getClient()
                .services()
                .getDocumentCoordinator()
                .refreshShardsById(List.of(shardId), callback),
        Callback.createCallback(refreshes::add, AliasChangeScenarioTest::throwFailure));
    simulation.runFor(Nanos.ofMillis(500));
    assertThat(refreshes).isEmpty();

    primary.setDiskStalled(false);
    checked.waitUntilAnswered();
    assertThat(refreshes).hasSize(1);
  }

  @Test
  void moveFromAnIndexWithoutAnActivePrimaryIsAcknowledged() {
    SimulatedNode primary = getPrimary("old");
    checked.supervisor.holdNode(primary);
    primary.getMachine().losePower();

    moveAlias();
    checked.waitUntilAnswered();

    assertThat(acknowledged).isTrue();
  }

  private void waitForAcknowledgementBeforeOutcomes() {
    simulation.runUntil(() -> acknowledged, Nanos.ofSeconds(1));
    assertThat(outcomes).isEmpty();
    checked.waitUntilAnswered();
  }

  private void sendDelayedWrites(DocumentWrite... writes) {
    sendDelayedWrites(Nanos.ofSeconds(1), writes);
  }

  /** Delays the first attempt on the index {@code old}. */
  private void sendDelayedWrites(long delayNanos, DocumentWrite... writes) {
    IndexUuid uuid = getClient().getState().getIndex("old").metadata().uuid();
    Cancellable delay =
        simulation
            .getNetwork()
            .addDelayRule(
                (_, _, message) ->
                    MessageKinds.carriesWriteItems(message)
                            && ((WriteRequest) ((Rpc.Call) message).request())
                                .shards()
                                .getFirst()
                                .shardId()
                                .index()
                                .equals(uuid)
                        ? delayNanos
                        : 0);
    sendWrites(writes);
    simulation.runFor(Nanos.ofMillis(20));
    delay.cancelTask();
  }

  private void sendWrites(DocumentWrite... writes) {
    checked.history.<List<WriteOutcome>>sendRequest(
        getClient(),
        "write",
        callback ->
            getClient()
                .services()
                .getDocumentCoordinator()
                .writeDocuments(List.of(writes), WriteOptions.DEFAULT, callback),
        Callback.createCallback(outcomes::addAll, AliasChangeScenarioTest::throwFailure));
  }

  private static void throwFailure(WulanException failure) {
    throw new AssertionError(failure);
  }

  private static DocumentWrite createWrite(String name, int flag) {
    WriteItem.Index action =
        new WriteItem.Index(Json.toBytes(Json.createObject().put("flag", flag)));
    return new DocumentWrite(name, "listing", null, action, WriteItem.Condition.NONE, false);
  }

  private @Nullable Integer readFlag(String index) {
    List<ReadOutcome> reads = new ArrayList<>();
    checked.history.<List<ReadOutcome>>sendRequest(
        getClient(),
        "get",
        callback ->
            getClient()
                .services()
                .getDocumentCoordinator()
                .readDocuments(List.of(new DocumentRead(index, "listing", null, true)), callback),
        Callback.createCallback(reads::addAll, AliasChangeScenarioTest::throwFailure));
    checked.waitUntilAnswered();
    assertThat(reads.getFirst().failure()).isNull();
    StoredDocument document = reads.getFirst().document();
    return document == null ? null : Json.parseJson(document.source()).path("flag").asInt();
  }

  private void moveAlias() {
    updateAliases(
        new AliasAction.Remove(List.of("old"), List.of("listings"), null),
        new AliasAction.Add(List.of("new"), ALIAS));
  }

  private void updateAliases(AliasAction... actions) {
    submitChange(new MetadataRequest.UpdateAliases(++lastRequestId, List.of(actions)));
  }

  private void createWriteIndex() {
    CreateIndexRequest plain = checked.admin.describeIndex("created", 1, 0, Settings.EMPTY);
    submitChange(
        new CreateIndexRequest(
            plain.uuid(), plain.name(), plain.settings(), plain.mapping(), List.of(WRITE_ALIAS)));
  }

  private void submitChange(MasterRequest request) {
    checked.admin.submitRequest(getClient(), request, _ -> acknowledged = true);
  }

  private NodeProcess getClient() {
    return checked.cluster.listMasters().getFirst().getProcess();
  }

  private SimulatedNode getPrimary(String index) {
    ClusterState state = checked.checker.getLatestState();
    NodeId nodeId = state.getIndex(index).shards().getFirst().findActivePrimary(state).nodeId();
    return checked.cluster.getNode(state.getNode(nodeId).getAddress());
  }
}

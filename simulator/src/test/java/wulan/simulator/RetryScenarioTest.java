package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.master.service.MasterService;
import wulan.replication.ReplicationOptions;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.IndexState;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** Retries in a whole cluster whose request tables hold 64 operations and 256 evicted IDs. */
class RetryScenarioTest {
  private static final int REQUEST_TABLE_SIZE = 64;
  private static final long DAY_MILLIS = 86_400_000;

  private final CheckedCluster checked =
      new CheckedCluster(
          new Simulation(1),
          new ClusterShape(
              3,
              3,
              false,
              1,
              new ReplicationOptions(16 << 10, 4, 16 << 20, 16 << 20, 24_000, REQUEST_TABLE_SIZE),
              StoreModel.FREE,
              MasterService.DEFAULT_ENTRIES_PER_SNAPSHOT));
  private final Simulation simulation = checked.simulation;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getMaster(0), checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY), _ -> {});
    checked.waitUntilGreen(_ -> true);
    sendWrites(getMaster(0), List.of(createIndexWrite("listing", 0, 0)));
    checked.waitUntilAnswered();
  }

  /** The other coordinator has started with a wall clock that is wrong by {@code skewDays}. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void lostWriteIsRetriedAfterTheTableHasForgottenOtherRequests(int skewDays) {
    restartWithSkew(1, skewDays);
    for (int masterIndex : List.of(1, 0)) {
      sendFillers(getMaster(masterIndex), 6 * REQUEST_TABLE_SIZE);
    }

    for (int masterIndex : List.of(0, 1)) {
      sendFillers(getMaster(masterIndex), 1);
      Cancellable loss = dropMessages(getMaster(masterIndex), "WriteRequest");
      List<WriteOutcome> outcomes =
          sendWrites(getMaster(masterIndex), List.of(createIndexWrite("listing", 1, 0)));
      simulation.runFor(Nanos.ofMillis(10));
      loss.cancelTask();
      checked.waitUntilAnswered();

      assertThat(getSuccess(outcomes).version()).isEqualTo(2 + masterIndex);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void forgottenWriteIsNotExecutedAgain(int skewDays) {
    restartWithSkew(1, skewDays);
    Cancellable loss = dropMessages(getMaster(0), "WriteResponse");
    List<WriteOutcome> outcomes =
        sendWrites(getMaster(0), List.of(createIndexWrite("listing", 1, 0)));
    simulation.runFor(Nanos.ofMillis(50));
    Cancellable retryLoss = dropMessages(getMaster(0), "WriteRequest");
    sendFillers(getMaster(1), 6 * REQUEST_TABLE_SIZE);

    loss.cancelTask();
    retryLoss.cancelTask();
    checked.waitUntilAnswered();

    assertThat(((WriteResult.Failed) outcomes.getFirst().result()).failure().type())
        .isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
    List<WriteOutcome> next = sendWrites(getMaster(1), List.of(createIndexWrite("listing", 2, 0)));
    checked.waitUntilAnswered();
    assertThat(getSuccess(next).version()).isEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "The shard evicts the request ID during the pause, long before its 60 s are over.",
      withExceptions = AssertionError.class)
  void writeOfAPausedCoordinatorHasAKnownOutcome() {
    List<SimulatedNode> followers =
        checked.cluster.listMasters().stream()
            .filter(node -> node != checked.cluster.findLeader().node())
            .toList();
    NodeProcess coordinator = followers.getFirst().getProcess();
    Cancellable loss = dropMessages(coordinator, "WriteResponse");
    List<WriteOutcome> outcomes =
        sendWrites(coordinator, List.of(createIndexWrite("listing", 1, 0)));
    simulation.runFor(Nanos.ofMillis(50));
    followers.getFirst().getMachine().setPaused(true);
    loss.cancelTask();
    sendFillers(followers.getLast().getProcess(), 6 * REQUEST_TABLE_SIZE);
    simulation.runFor(Nanos.ofSeconds(5));

    followers.getFirst().getMachine().setPaused(false);
    checked.waitUntilAnswered();

    assertThat(getSuccess(outcomes).version()).isEqualTo(2);
  }

  @Test
  void retriedUpdateReturnsNoLaterDocumentIfTheWalHasReleasedItsOwn() {
    WriteItem.Update update = new WriteItem.Update(createSource(1, 0), null, true, true);
    Cancellable loss = dropMessages(getMaster(0), "WriteResponse");
    List<WriteOutcome> outcomes = sendWrites(getMaster(0), List.of(createWrite("listing", update)));
    simulation.runFor(Nanos.ofMillis(50));
    List<WriteOutcome> later = sendWrites(getMaster(1), List.of(createIndexWrite("listing", 2, 0)));
    for (int i = 0; i < 20; i++) {
      sendWrites(getMaster(1), List.of(createIndexWrite("filler", 0, 20_000)));
      simulation.runFor(Nanos.ofMillis(250));
    }

    loss.cancelTask();
    checked.waitUntilAnswered();

    assertThat(getSuccess(outcomes).version()).isEqualTo(2);
    assertThat(getSuccess(later).version()).isEqualTo(3);
    WriteOutcome.UnreadableDocument unreadable =
        (WriteOutcome.UnreadableDocument) outcomes.getFirst().substitute();
    assertThat(unreadable.failure().status()).isEqualTo(409);
  }

  /** Eight imports run at all times, each with 5 to 15 times as many items as the request table. */
  @ParameterizedTest
  @ValueSource(ints = {0, 13, 57, 101})
  void handOverDuringLargeImportsLeavesNoUnknownOutcome(int startDelayMillis) {
    simulation.runFor(Nanos.ofMillis(startDelayMillis));
    List<DocumentWrite> writes =
        IntStream.range(0, 15 * REQUEST_TABLE_SIZE)
            .mapToObj(i -> createIndexWrite("item-" + i, 0, 500))
            .toList();
    List<List<WriteOutcome>> imports = new ArrayList<>();
    long firstTerm = getRouting().primaryTerm();
    relocatePrimary();
    long deadlineNanos = simulation.getNanos() + Nanos.ofSeconds(5);

    while (getRouting().primaryTerm() == firstTerm) {
      assertThat(simulation.getNanos()).isLessThan(deadlineNanos);
      if (imports.stream().filter(List::isEmpty).count() < 8) {
        int itemCount = (5 + imports.size() * 7 % 11) * REQUEST_TABLE_SIZE;
        imports.add(sendWrites(getMaster(0), writes.subList(0, itemCount)));
      }
      simulation.runFor(Nanos.ofMillis(1));
    }
    checked.waitUntilAnswered();

    assertThat(imports.stream().flatMap(List::stream))
        .allMatch(outcome -> outcome.result() instanceof WriteResult.Success);
  }

  private void relocatePrimary() {
    NodeId targetId =
        checked.cluster.listDataNodes().stream()
            .map(node -> node.getProcess().getIdentity().id())
            .filter(id -> getRouting().findCopy(id) == null)
            .findFirst()
            .orElseThrow();
    ShardId shardId = new ShardId(getIndex().metadata().uuid(), 0);
    checked.admin.submitRequest(
        getMaster(0),
        new MoveCopyRequest(shardId, getRouting().primaryAllocationId(), targetId),
        _ -> {});
  }

  private void restartWithSkew(int masterIndex, int skewDays) {
    SimulatedMachine machine = checked.cluster.listMasters().get(masterIndex).getMachine();
    machine.shiftWallClock(skewDays * DAY_MILLIS);
    machine.killProcess();
    checked.waitUntilGreen(_ -> true);
  }

  private Cancellable dropMessages(NodeProcess process, String kind) {
    NodeAddress address = process.node().getAddress();
    return simulation
        .getNetwork()
        .addFilter(
            (source, destination, message) ->
                !((source.equals(address) || destination.equals(address))
                    && MessageKinds.computeKind(message).endsWith(kind)));
  }

  private void sendFillers(NodeProcess process, int requestCount) {
    for (int i = 0; i < requestCount; i++) {
      List<WriteOutcome> outcomes = sendWrites(process, List.of(createIndexWrite("filler", i, 0)));
      simulation.runUntil(() -> !outcomes.isEmpty(), Nanos.ofSeconds(5));
    }
  }

  /** Returns a list that gets the outcomes when they arrive. */
  private List<WriteOutcome> sendWrites(NodeProcess process, List<DocumentWrite> writes) {
    List<WriteOutcome> outcomes = new ArrayList<>();
    checked.history.<List<WriteOutcome>>sendRequest(
        process,
        "write",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .writeDocuments(writes, WriteOptions.DEFAULT, callback),
        Callback.createCallback(
            outcomes::addAll,
            failure -> {
              throw new AssertionError(failure);
            }));
    return outcomes;
  }

  private static WriteResult.Success getSuccess(List<WriteOutcome> outcomes) {
    assertThat(outcomes.getFirst().result()).isInstanceOf(WriteResult.Success.class);
    return (WriteResult.Success) outcomes.getFirst().result();
  }

  private static DocumentWrite createIndexWrite(String id, int flag, int textLength) {
    return createWrite(id, new WriteItem.Index(createSource(flag, textLength)));
  }

  private static DocumentWrite createWrite(String id, WriteItem.Action action) {
    return new DocumentWrite("listings", id, null, action, WriteItem.Condition.NONE, false);
  }

  private static byte[] createSource(int flag, int textLength) {
    return Json.toBytes(Json.createObject().put("flag", flag).put("text", "x".repeat(textLength)));
  }

  private NodeProcess getMaster(int masterIndex) {
    return checked.cluster.listMasters().get(masterIndex).getProcess();
  }

  private IndexState getIndex() {
    return checked.checker.getLatestState().getIndex("listings");
  }

  private ShardRouting getRouting() {
    return getIndex().shards().getFirst();
  }
}

package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.Operation;
import wulan.master.shard.ShardSupervisor;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsRequest;
import wulan.replication.protocol.CopyStatsResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.recovery.RecoveryMessages;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Rpc;
import wulan.state.StateChange;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Steps and measurements that the tests of recoveries and of retained files share. */
final class RecoveryFixture {
  /** With {@link DataNode#OPTIONS}, the WAL holds about a second of such writes. */
  private static final int LOAD_VALUE_BYTES = 10_000;

  private static final int LOAD_INTERVAL_MILLIS = 50;
  private static final int LOAD_ID_COUNT = 300;

  final ShardFixture fixture;

  /** The requests and replies that the recovery lane has carried. */
  private final List<Message> messages = new ArrayList<>();

  private final Rpc client;
  private int loadWriteCount;

  RecoveryFixture(ShardFixture fixture) {
    this.fixture = fixture;
    client = fixture.simulation.addMachine("observer").startProcess().getLane(Lane.Kind.DATA).rpc();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              Message body =
                  switch (message) {
                    case Rpc.Call call -> call.request();
                    case Rpc.Reply reply -> reply.result();
                    default -> null;
                  };
              if (body instanceof ByteChunk
                  || (body != null
                      && body.getClass().getEnclosingClass() == RecoveryMessages.class)) {
                messages.add(body);
              }
              return true;
            });
  }

  <T extends Message> List<T> listMessages(Class<T> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).toList();
  }

  long countFileBytes() {
    return listMessages(ByteChunk.class).stream().mapToLong(ByteChunk::getLength).sum();
  }

  List<Operation> listCatchUpOperations() {
    return listMessages(RecoveryMessages.ChangeBatch.class).stream()
        .flatMap(batch -> batch.operations().stream())
        .toList();
  }

  void setStoreModel(StoreModel model) {
    fixture.nodes.forEach(node -> node.setStoreModel(model));
  }

  void putClusterSetting(String key, String value) {
    putClusterSettings(Map.of(key, value));
  }

  /** Replaces all cluster settings. */
  void putClusterSettings(Map<String, String> values) {
    TreeMap<String, JsonNode> nodes = new TreeMap<>();
    values.forEach((key, value) -> nodes.put(key, TextNode.valueOf(value)));
    fixture.master.commitBatch(
        builder ->
            builder.applyChange(new StateChange.PutSettings(new Settings(nodes), Settings.EMPTY)));
  }

  void putIndexSetting(String key, String value) {
    fixture.putIndexSetting(key, value);
    fixture.runForMillis(100);
  }

  /** Writes at a constant rate until {@code condition} holds, and fails after the timeout. */
  void writeUntil(BooleanSupplier condition, int timeoutSeconds) {
    long deadlineNanos = fixture.simulation.getNanos() + Nanos.ofSeconds(timeoutSeconds);
    while (!condition.getAsBoolean()) {
      assertThat(fixture.simulation.getNanos()).as("time under writes").isLessThan(deadlineNanos);
      writeLoadDocument();
      fixture.runForMillis(LOAD_INTERVAL_MILLIS);
    }
  }

  /** The duration excludes the first write, which can wait for the lease of a removed copy. */
  void writeForSeconds(int seconds) {
    writeLoadDocument();
    long endNanos = fixture.simulation.getNanos() + Nanos.ofSeconds(seconds);
    writeUntil(() -> fixture.simulation.getNanos() >= endNanos, seconds + 1);
  }

  /** Writes one item to the primary of {@code shardId}, and expects its acknowledgement. */
  void writeItem(ShardId shardId, WriteItem item) {
    fixture.waitUntil(() -> fixture.findPrimary(shardId) != null);
    long primaryTerm = fixture.master.getState().getShard(shardId).primaryTerm();
    ShardFixture.getResults(
        fixture.awaitReply(
            fixture.startWrite(
                fixture.findPrimary(shardId),
                fixture.createRequestId(),
                RefreshPolicy.NONE,
                new WriteRequest.Shard(shardId, primaryTerm, 1, false, -1, List.of(item)))));
  }

  /** Makes the WAL of the primary of {@code shardId} release all its segments. */
  void rollOverWal(ShardId shardId) {
    for (int i = 0; i < 40; i++) {
      writeItem(shardId, ShardFixture.createIndexItem("filler", "x".repeat(40_000)));
      fixture.runForMillis(100);
    }
  }

  void mergeCopy(DataNode node) {
    assertThat(
            fixture
                .awaitReply(fixture.startMaintenance(node, new MaintenanceRequest.ForceMerge(1)))
                .failure())
        .isNull();
  }

  void addCopy(ShardId shardId, DataNode node) {
    ShardRouting routing = fixture.master.getState().getShard(shardId);
    List<ShardCopy> copies = new ArrayList<>(routing.copies());
    copies.add(new ShardCopy(fixture.createRequestId(), node.getId(), 0, 0));
    fixture.master.commitBatch(
        builder ->
            builder.applyChange(new StateChange.PutShard(shardId, routing.withCopies(copies))));
  }

  boolean isActive(ShardId shardId, DataNode node) {
    ShardCopy copy = fixture.master.getState().getShard(shardId).findCopy(node.getId());
    return copy != null && copy.isActive(fixture.master.getState());
  }

  /** Takes the copy on {@code node} out of the routing, as the allocator does. */
  void retireCopy(DataNode node) {
    long allocationId = fixture.getCopy(node).allocationId();
    fixture.master.commitBatch(
        builder ->
            builder.applyChange(
                new StateChange.PutShard(
                    SHARD,
                    ShardSupervisor.retireCopy(
                        builder.getState(), fixture.getRouting(), allocationId))));
  }

  /** Returns the node's report of all its files, assigned or not. */
  List<CopyStats> listFiles(DataNode node) {
    List<CopyStatsResponse> responses = new ArrayList<>();
    client.callNode(
        node.getAddress(),
        new CopyStatsRequest(List.of(), true),
        ShardFixture.TIMEOUT_NANOS,
        Callback.createCallback(responses::add, _ -> responses.add(null)));
    fixture.waitUntil(() -> !responses.isEmpty());
    // A connection to an earlier process of the node is reset at its first use.
    return responses.getFirst() == null ? listFiles(node) : responses.getFirst().copies();
  }

  private void writeLoadDocument() {
    fixture.putDocument("load-" + loadWriteCount++ % LOAD_ID_COUNT, "x".repeat(LOAD_VALUE_BYTES));
  }
}

package wulan.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsRequest;
import wulan.replication.protocol.GetRequest;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.simulation.Simulation;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnessRequest;

/** One shard on simulated data nodes, with a client that sends single attempts. */
public final class ShardFixture {
  public static final ShardId SHARD = new ShardId(new IndexUuid(7), 0);
  static final long TIMEOUT_NANOS = Nanos.ofSeconds(60);

  /** A request of this many items is sent as an import. */
  static final int IMPORT_ITEM_COUNT = 64;

  /** The outcome of a call, null until it arrives or if the transport fails. */
  public static final class Reply<T> {
    T value;
    public boolean done;
  }

  public final Simulation simulation;
  public final ScriptedMaster master;
  public final List<DataNode> nodes = new ArrayList<>();
  private final NodeRuntime client;
  private long nextId = 1;

  /** Whether requests with an odd ID are imports too, whatever their size. */
  boolean importsOddRequests;

  /**
   * Starts three nodes, and a shard with copies on the first {@code copyCount}; node 0 is primary.
   */
  public ShardFixture(long seed, int copyCount) {
    simulation = new Simulation(seed);
    master = new ScriptedMaster(simulation);
    client = simulation.addMachine("client").startProcess();
    for (int i = 0; i < 3; i++) {
      nodes.add(new DataNode(simulation.addMachine("data-" + i), master));
    }
    createIndex(SHARD, nodes.subList(0, copyCount));
    waitUntil(() -> nodes.subList(0, copyCount).stream().allMatch(node -> node.getStore() != null));
    runForMillis(50);
  }

  public void createIndex(ShardId shardId, List<DataNode> holders) {
    Mapping mapping =
        Mapping.EMPTY.mergePatch(
            Json.parseJson(toBytes("{'properties':{'value':{'type':'keyword'}}}")));
    IndexMetadata index =
        new IndexMetadata(
            shardId.index(),
            "index-" + shardId.index(),
            1,
            holders.size() - 1,
            Settings.EMPTY,
            mapping,
            new TreeMap<>());
    List<ShardCopy> copies =
        holders.stream().map(node -> new ShardCopy(nextId++, node.getId(), 0, 0)).toList();
    master.commitBatch(
        builder -> {
          builder.applyChange(new StateChange.PutIndex(index));
          builder.applyChange(
              new StateChange.PutShard(shardId, ShardRouting.UNASSIGNED.withCopies(copies)));
        });
  }

  /** Does what the allocator does; {@code replaced} is null unless this is a relocation. */
  void addCopy(DataNode node, DataNode replaced) {
    List<ShardCopy> copies = new ArrayList<>(getRouting().copies());
    copies.add(
        new ShardCopy(
            nextId++, node.getId(), 0, replaced == null ? 0 : getCopy(replaced).allocationId()));
    master.commitBatch(
        builder ->
            builder.applyChange(new StateChange.PutShard(SHARD, getRouting().withCopies(copies))));
  }

  /**
   * Gives {@code node} WAL witnesses that exclude {@code avoidedNode}, as its primaries would ask.
   */
  void assignWitnesses(DataNode node, DataNode avoidedNode) {
    master.commitBatch(
        builder ->
            master.executeRequest(
                builder,
                node.runtime.getIdentity(),
                new WalWitnessRequest.Assign(List.of(avoidedNode.getId()))));
    runForMillis(100);
  }

  void putIndexSetting(String key, Object value) {
    IndexMetadata index = master.getState().getIndex(SHARD.index()).metadata();
    putIndex(index, index.replicaCount(), index.settings().withSetting(key, value));
  }

  void setReplicaCount(int replicaCount) {
    IndexMetadata index = master.getState().getIndex(SHARD.index()).metadata();
    putIndex(index, replicaCount, index.settings());
  }

  private void putIndex(IndexMetadata index, int replicaCount, Settings settings) {
    master.commitBatch(
        builder ->
            builder.applyChange(
                new StateChange.PutIndex(
                    new IndexMetadata(
                        index.uuid(),
                        index.name(),
                        index.shardCount(),
                        replicaCount,
                        settings,
                        index.mapping(),
                        index.aliases()))));
  }

  ShardRouting getRouting() {
    return master.getState().getShard(SHARD);
  }

  ShardCopy getCopy(DataNode node) {
    return getRouting().findCopy(node.getId());
  }

  boolean isActive(DataNode node) {
    return getCopy(node) != null && getCopy(node).isActive(master.getState());
  }

  /** Returns the node of the active primary, or null. */
  DataNode findPrimary() {
    return findPrimary(SHARD);
  }

  DataNode findPrimary(ShardId shardId) {
    ShardCopy copy = master.getState().getShard(shardId).findActivePrimary(master.getState());
    return copy == null
        ? null
        : nodes.stream().filter(node -> node.getId().equals(copy.nodeId())).findAny().orElse(null);
  }

  public void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, 2 * TIMEOUT_NANOS);
  }

  public void runForMillis(long millis) {
    simulation.runFor(Nanos.ofMillis(millis));
  }

  <T> T awaitReply(Reply<T> reply) {
    waitUntil(() -> reply.done);
    return reply.value;
  }

  void partitionNodes(DataNode first, DataNode second) {
    simulation
        .getNetwork()
        .partitionNetwork(List.of(first.getAddress()), List.of(second.getAddress()));
  }

  long createRequestId() {
    return nextId++;
  }

  public Reply<WriteResponse.Outcome> startWrite(DataNode node, WriteItem... items) {
    return startWrite(node, createRequestId(), RefreshPolicy.NONE, createAttempt(node, 1, items));
  }

  /** Describes an attempt under the term that {@code node} believes in. */
  WriteRequest.Shard createAttempt(DataNode node, int attempt, WriteItem... items) {
    return createAttempt(node, attempt, new WriteRequest.FirstAttempt(1, 1), items);
  }

  WriteRequest.Shard createAttempt(
      DataNode node, int attempt, WriteRequest.FirstAttempt first, WriteItem... items) {
    long term = getKnownState(node).getShard(SHARD).primaryTerm();
    return new WriteRequest.Shard(
        SHARD, term, attempt, attempt > 1, -1, List.of(items), null, null, first);
  }

  /** Moves the cluster to the latest format version. */
  void finalizeUpgrade() {
    int version = FormatVersions.getLatest();
    client.raiseFormatVersion(0, version);
    nodes.forEach(node -> node.runtime.raiseFormatVersion(0, version));
    master.commitBatch(builder -> builder.applyChange(new StateChange.SetFormatVersion(version)));
    // With any grantors, primaries rely on the fences of the routing alone.
    GrantorGroup voters =
        new GrantorGroup(
            GrantorGroup.Kind.VOTERS, List.of(Grantor.createGrantor(client.getIdentity())), 1, 0);
    master.commitBatch(
        builder ->
            builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(voters), 0))));
    runForMillis(50);
  }

  Reply<WriteResponse.Outcome> startWrite(
      DataNode node, long requestId, RefreshPolicy refresh, WriteRequest.Shard shard) {
    return callNode(
        node,
        new WriteRequest(
            requestId,
            getKnownState(node).version(),
            TIMEOUT_NANOS,
            refresh,
            WriteOptions.INDEX_DEFAULT,
            shard.items().size() >= IMPORT_ITEM_COUNT || (importsOddRequests && requestId % 2 == 1),
            List.of(shard)),
        response -> response.shards().getFirst());
  }

  /** Sends one request with {@code item} for each of {@code shardIds}. */
  public Reply<WriteResponse> startWriteToShards(
      DataNode node, List<ShardId> shardIds, WriteItem item) {
    ClusterState state = getKnownState(node);
    List<WriteRequest.Shard> shards =
        shardIds.stream()
            .map(
                id ->
                    new WriteRequest.Shard(
                        id, state.getShard(id).primaryTerm(), 1, false, -1, List.of(item)))
            .toList();
    return callNode(
        node,
        new WriteRequest(
            createRequestId(),
            state.version(),
            TIMEOUT_NANOS,
            RefreshPolicy.NONE,
            1,
            false,
            shards),
        response -> response);
  }

  public List<WriteResult> writeItems(WriteItem... items) {
    waitUntil(() -> findPrimary() != null);
    return getResults(awaitReply(startWrite(findPrimary(), items)));
  }

  /** Indexes a document, and expects the acknowledgement. */
  WriteResult.Success putDocument(String id, String value) {
    return (WriteResult.Success) writeItems(createIndexItem(id, value)).getFirst();
  }

  /** Writes enough to make the WAL release its oldest segments. */
  void rollOverWal() {
    for (int i = 0; i < 40; i++) {
      putDocument("filler-" + i, "x".repeat(40_000));
      runForMillis(100);
    }
  }

  Reply<GetResponse.Outcome> startGet(DataNode node, String id) {
    return callNode(
        node,
        new GetRequest(
            getKnownState(node).version(),
            TIMEOUT_NANOS,
            List.of(new GetRequest.Shard(SHARD, List.of(id), List.of(SourceFilter.ALL)))),
        response -> response.shards().getFirst());
  }

  /** Returns the {@code value} field of the document on the primary, or null. */
  String getDocument(String id) {
    waitUntil(() -> findPrimary() != null);
    GetResponse.Outcome outcome = awaitReply(startGet(findPrimary(), id));
    // The reset of a connection to an earlier process must not make the next attempt repeat itself.
    runForMillis(2);
    return toText(((GetResponse.Completed) outcome).documents().getFirst());
  }

  Reply<MaintenanceResponse.Outcome> startMaintenance(
      DataNode node, MaintenanceRequest.Action action) {
    return callNode(
        node,
        new MaintenanceRequest(
            getKnownState(node).version(), TIMEOUT_NANOS, action, List.of(SHARD)),
        response -> response.shards().getFirst());
  }

  void acceptDataLoss(DataNode node) {
    AcceptDataLossRequest request =
        AcceptDataLossRequest.createRequest(master.getState(), SHARD, node.getId());
    master.commitBatch(
        builder -> master.executeRequest(builder, node.runtime.getIdentity(), request));
  }

  void refreshShard() {
    assertThat(
            awaitReply(startMaintenance(findPrimary(), new MaintenanceRequest.Refresh())).failure())
        .isNull();
  }

  void flushCopy(DataNode node) {
    assertThat(awaitReply(startMaintenance(node, new MaintenanceRequest.Flush())).failure())
        .isNull();
  }

  CopyStats getStats(DataNode node) {
    return awaitReply(
        callNode(
            node,
            new CopyStatsRequest(List.of(SHARD.index())),
            response -> response.copies().getFirst()));
  }

  /** Expects the copies on {@code holders} to become active, with equal documents. */
  void assertConverges(List<DataNode> holders) {
    waitUntil(() -> holders.stream().allMatch(this::isActive));
    refreshShard();
    for (DataNode node : holders) {
      waitUntil(node::isReadable);
      assertThat(describeDocuments(node)).isEqualTo(describeDocuments(findPrimary()));
    }
  }

  static List<WriteResult> getResults(WriteResponse.Outcome outcome) {
    assertThat(outcome).isInstanceOf(WriteResponse.Completed.class);
    return ((WriteResponse.Completed) outcome).results();
  }

  public static WriteItem createIndexItem(String id, String value) {
    return createItem(id, new WriteItem.Index(toSource(value)));
  }

  static WriteItem createItem(String id, WriteItem.Action action) {
    return new WriteItem(id, null, action, WriteItem.Condition.NONE);
  }

  static byte[] toSource(String value) {
    return toBytes("{'value':'" + value + "'}");
  }

  static byte[] toBytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  static String toText(StoredDocument document) {
    return document == null || document.deleted()
        ? null
        : Json.parseJson(document.source()).path("value").asText();
  }

  private static List<String> describeDocuments(DataNode node) {
    return node.getStore().getSearchableDocuments().entrySet().stream()
        .map(
            entry ->
                "%s %d/%d %d"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().primaryTerm(),
                        entry.getValue().seqNo(),
                        Arrays.hashCode(entry.getValue().source())))
        .toList();
  }

  /** A node that is cut off from the master is addressed by a coordinator that is as stale. */
  private ClusterState getKnownState(DataNode node) {
    return node.link.receivesStates ? master.getState() : node.link.getState();
  }

  <R extends Message, T> Reply<T> callNode(
      DataNode node, Request<R> request, Function<R, T> extractor) {
    Reply<T> reply = new Reply<>();
    sendRequest(node, request, extractor, reply);
    return reply;
  }

  /** Sends again if only a connection to an earlier process of the node was reset. */
  private <R extends Message, T> void sendRequest(
      DataNode node, Request<R> request, Function<R, T> extractor, Reply<T> reply) {
    NodeRuntime process = node.runtime;
    client
        .getLane(Lane.Kind.DATA)
        .rpc()
        .callNode(
            node.getAddress(),
            request,
            TIMEOUT_NANOS + Nanos.ofSeconds(10),
            Callback.createCallback(
                response -> {
                  reply.value = extractor.apply(response);
                  reply.done = true;
                },
                failure -> {
                  if (failure.hasType(Rpc.DISCONNECTED)
                      && node.machine.isRunning()
                      && node.runtime == process) {
                    sendRequest(node, request, extractor, reply);
                  } else {
                    reply.done = true;
                  }
                }));
  }
}

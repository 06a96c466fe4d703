package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.master.metadata.MetadataComponent;
import wulan.master.shard.ShardSupervisor;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.admin.CapacityReport;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The real master components on a manual clock, with data nodes that recover a copy in a second.
 */
public final class ModelMaster implements MasterContext, Scheduler {
  private static final NodeIdentity CLIENT =
      new NodeIdentity(new NodeId(1), 1, new NodeAddress("client", 1));

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final RandomGenerator random;
  private final Map<NodeId, NodeReport> reports = new HashMap<>();
  private final Map<Class<?>, Rpc.Handler<?, ?>> queryHandlers = new HashMap<>();
  private final Set<ShardId> recoveringShards = new TreeSet<>();
  private List<MasterComponent> components = List.of();
  private ClusterState state = ClusterState.EMPTY;
  private long nowNanos = 1;
  private int nodeSequence;
  private final Map<NodeId, Machine> machines = new HashMap<>();
  private final Map<IndexUuid, Double> writeCounts = new HashMap<>();
  private final Map<IndexUuid, Long> bytesByIndex = new HashMap<>();
  private long shardBytes;
  private int elapsedSeconds;

  private record Machine(int processorCount, long diskBytes) {}

  /** What every node reports. */
  long medianSearchNanos;

  /** These nodes report a median search latency of 1 s instead. */
  final Set<NodeId> slowNodeIds = new TreeSet<>();

  /** How many copies were added to shards that already had a primary. */
  int recoveryCount;

  int handOverCount;

  /** The most CPU time that the components have taken to reconcile one batch. */
  long longestBatchCpuNanos;

  public ModelMaster(long seed) {
    random = new SplittableRandom(seed);
    electMaster();
  }

  void setFormatVersion(int version) {
    commitBatch(builder -> builder.applyChange(new StateChange.SetFormatVersion(version)));
  }

  public ClusterState getState() {
    return state;
  }

  /** Starts a term, in which the components remember nothing. */
  public void electMaster() {
    components =
        List.of(
            new MetadataComponent(this, _ -> {}), new Allocator(this), new ShardSupervisor(this));
    commitBatch(_ -> {});
  }

  public List<NodeInfo> addNodes(int nodeCount, int zoneCount) {
    return addNodes(nodeCount, zoneCount, 1);
  }

  List<NodeInfo> addNodes(int nodeCount, int zoneCount, int nodesPerHost) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (int i = 0; i < nodeCount; i++) {
      String name = "data-" + nodeSequence;
      int hostIndex = nodeSequence / nodesPerHost;
      NodeAddress address =
          new NodeAddress("10.0.0." + hostIndex, 9700 + nodeSequence % nodesPerHost);
      NodeIdentity identity =
          new NodeIdentity(new NodeId(Ids.generateId(random)), Ids.generateId(random), address);
      nodes.add(
          new NodeInfo(
              identity, name, address, "zone-" + hostIndex % zoneCount, false, true, true, false));
      nodeSequence++;
    }
    commitBatch(
        builder -> nodes.forEach(node -> builder.applyChange(new StateChange.PutNode(node))));
    return nodes;
  }

  public void setOnline(List<NodeInfo> nodes, boolean online) {
    commitBatch(
        builder ->
            nodes.forEach(
                node ->
                    builder.applyChange(
                        new StateChange.PutNode(node.withStatus(online, state.version() + 1)))));
  }

  /** Starts empty nodes at the addresses of {@code lostNodes}. */
  List<NodeInfo> replaceNodes(List<NodeInfo> lostNodes) {
    List<NodeInfo> nodes =
        lostNodes.stream()
            .map(lost -> createProcess(lost, new NodeId(Ids.generateId(random))))
            .toList();
    setOnline(nodes, true);
    return nodes;
  }

  /** Fails the primaries of {@code node} over, and starts a process whose copies must catch up. */
  void restartNode(NodeInfo node) {
    setOnline(List.of(node), false);
    setOnline(List.of(createProcess(node, node.getId())), true);
    commitBatch(
        builder -> {
          for (ShardId shardId : state.listShardIds()) {
            ShardRouting routing = requireNonNull(state.getShard(shardId));
            List<ShardCopy> copies =
                routing.copies().stream()
                    .map(copy -> copy.isActive(state) ? copy : copy.markOutOfSync())
                    .toList();
            builder.applyChange(new StateChange.PutShard(shardId, routing.withCopies(copies)));
          }
        });
  }

  /** From now on, the node's disk usage is the size of its copies. */
  void setMachine(NodeInfo node, int processorCount, long diskBytes) {
    machines.put(node.getId(), new Machine(processorCount, diskBytes));
  }

  void setShardBytes(long bytes) {
    shardBytes = bytes;
  }

  /** Overrides {@link #setShardBytes(long)} for {@code index}. */
  void setShardBytes(IndexUuid index, long bytes) {
    bytesByIndex.put(index, bytes);
  }

  /** Executes {@code writeCount} writes on each shard of {@code index}. */
  void addWrites(IndexUuid index, double writeCount) {
    writeCounts.merge(index, writeCount, Double::sum);
  }

  public void setDiskUsage(NodeInfo node, int usedPercent) {
    reports.put(node.getId(), new NodeReport(0, 0, new Disk.Usage(100, 100 - usedPercent)));
  }

  public IndexUuid createIndex(String name, int shardCount, int replicaCount) {
    return createIndex(
        name,
        Settings.EMPTY
            .withSetting("index.number_of_shards", shardCount)
            .withSetting("index.number_of_replicas", replicaCount),
        "{}");
  }

  public IndexUuid createIndex(String name, Settings settings, String mapping) {
    IndexUuid uuid = new IndexUuid(Ids.generateId(random));
    executeRequest(
        new CreateIndexRequest(uuid, name, settings, Json.parseJson(mapping), List.of()));
    return uuid;
  }

  /** Creates 100 shards with one replica in groups of 10, whose size is then no longer fixed. */
  IndexUuid createGridIndex(String name) {
    String key = IndexSettings.GROUP_SIZE.key();
    IndexUuid index =
        createIndex(
            name,
            Settings.EMPTY.withSetting(IndexSettings.SHARD_COUNT.key(), 100).withSetting(key, 10),
            "{}");
    putIndexSetting(index, key, 0);
    return index;
  }

  public void putClusterSetting(String key, Object value) {
    executeRequest(
        new MetadataRequest.UpdateClusterSettings(
            Ids.generateId(random), Settings.EMPTY.withSetting(key, value), Settings.EMPTY));
  }

  public void putIndexSetting(IndexUuid index, String key, Object value) {
    executeRequest(
        new MetadataRequest.UpdateIndexSettings(
            Ids.generateId(random), List.of(index), Settings.EMPTY.withSetting(key, value), false));
  }

  public void executeRequest(MasterRequest request) {
    commitBatch(
        builder ->
            assertThat(
                    components.stream()
                        .anyMatch(component -> component.executeRequest(builder, CLIENT, request)))
                .isTrue());
  }

  public <R extends Message> R queryMaster(Request<R> request) {
    return queryMaster(CLIENT, request);
  }

  @SuppressWarnings("unchecked")
  private <R extends Message> R queryMaster(NodeIdentity sender, Request<R> request) {
    List<R> results = new ArrayList<>();
    ((Rpc.Handler<Request<R>, R>) requireNonNull(queryHandlers.get(request.getClass())))
        .handleRequest(
            sender,
            request,
            Callback.createCallback(
                results::add,
                failure -> {
                  throw failure;
                }));
    return results.getFirst();
  }

  /** Lets time pass while no recovery finishes. */
  public void advanceClock(long nanos) {
    nowNanos += nanos;
    commitBatch(_ -> {});
  }

  /** Lets time pass, and finishes the running recoveries once a second. */
  public void runSeconds(int secondCount) {
    for (int i = 0; i < secondCount; i++) {
      nowNanos += Nanos.ofSeconds(1);
      List<ShardId> shardIds = List.copyOf(recoveringShards);
      recoveringShards.clear();
      commitBatch(builder -> shardIds.forEach(shardId -> finishRecoveries(builder, shardId)));
      machines.forEach(this::reportDiskUsage);
      if (Nanos.ofSeconds(++elapsedSeconds) % CapacityReport.INTERVAL_NANOS == 0) {
        reportCapacities();
      }
    }
  }

  /** Lets time pass until the state has not changed for longer than a round of planning. */
  void runUntilSettled() {
    for (int round = 0; round < 100; round++) {
      long version = state.version();
      runSeconds(20);
      if (state.version() == version) {
        return;
      }
    }
    throw new AssertionError("the placement still changes after 2,000 s");
  }

  NodeInfo createProcess(NodeInfo node, NodeId nodeId) {
    return new NodeInfo(
        new NodeIdentity(nodeId, Ids.generateId(random), node.getAddress()),
        node.name(),
        node.httpAddress(),
        node.zone(),
        false,
        true,
        true,
        false);
  }

  private void reportDiskUsage(NodeId nodeId, Machine machine) {
    long copyCount =
        Placements.streamCopies(state)
            .filter(copy -> copy.isInSync() && copy.nodeId().equals(nodeId))
            .count();
    long freeBytes = machine.diskBytes - copyCount * shardBytes;
    assertThat(freeBytes).as("free bytes of %s", nodeId).isNotNegative();
    reports.put(nodeId, new NodeReport(0, 0, new Disk.Usage(machine.diskBytes, freeBytes)));
  }

  /** Sends the report of each node, and executes the hand-overs that the responses ask for. */
  private void reportCapacities() {
    Map<NodeId, Map<ShardId, Long>> sizesByNode = new HashMap<>();
    Map<NodeId, Map<ShardId, Long>> maxSeqNosByNode = new HashMap<>();
    for (ShardId shardId : state.listShardIds()) {
      ShardCopy primary = requireNonNull(state.getShard(shardId)).findActivePrimary(state);
      if (primary != null) {
        sizesByNode
            .computeIfAbsent(primary.nodeId(), _ -> new HashMap<>())
            .put(shardId, bytesByIndex.getOrDefault(shardId.index(), shardBytes));
        maxSeqNosByNode
            .computeIfAbsent(primary.nodeId(), _ -> new HashMap<>())
            .put(shardId, writeCounts.getOrDefault(shardId.index(), 0.0).longValue());
      }
    }
    Map<ShardId, Long> successors = new TreeMap<>();
    for (NodeInfo node : state.nodes().values()) {
      Machine machine = machines.get(node.getId());
      if (node.online()) {
        CapacityReport report =
            new CapacityReport(
                machine == null ? 1 : machine.processorCount,
                slowNodeIds.contains(node.getId()) ? Nanos.ofSeconds(1) : medianSearchNanos,
                sizesByNode.getOrDefault(node.getId(), Map.of()),
                Map.of(),
                maxSeqNosByNode.getOrDefault(node.getId(), Map.of()));
        successors.putAll(queryMaster(node.identity(), report).successorsByShard());
      }
    }
    handOverCount += successors.size();
    commitBatch(
        builder ->
            successors.forEach(
                (shardId, allocationId) -> {
                  ShardRouting routing = requireNonNull(state.getShard(shardId));
                  builder.applyChange(
                      new StateChange.PutShard(
                          shardId, routing.withPrimary(routing.primaryTerm() + 1, allocationId)));
                }));
  }

  /** Commits one batch as the leader loop does. A refusal is thrown after the commit. */
  public void commitBatch(Consumer<StateBuilder> batch) {
    StateBuilder builder = new StateBuilder(state);
    try {
      batch.accept(builder);
    } finally {
      long startCpuNanos = THREADS.getCurrentThreadCpuTime();
      components.forEach(component -> component.reconcileState(builder));
      longestBatchCpuNanos =
          Math.max(longestBatchCpuNanos, THREADS.getCurrentThreadCpuTime() - startCpuNanos);
      ClusterState previous = state;
      if (!builder.getChanges().isEmpty()) {
        StateDelta delta =
            new StateDelta(1, state.version() + 1, state.hash(), builder.getChanges());
        state =
            state.applyDelta(
                delta, StateDelta.encodeEntry(delta.changes(), FormatVersions.getLatest()));
      }
      Set<ShardId> changedShards = new TreeSet<>();
      for (StateChange change : builder.getChanges()) {
        if (change instanceof StateChange.PutShard put) {
          changedShards.add(put.shardId());
        }
      }
      changedShards.forEach(
          shardId -> recordChange(shardId, previous.getShard(shardId), state.getShard(shardId)));
    }
  }

  private void recordChange(
      ShardId shardId, @Nullable ShardRouting before, @Nullable ShardRouting after) {
    if (after == null) {
      return;
    }
    assertThat(after.copies().stream().map(ShardCopy::nodeId).distinct().count())
        .isEqualTo(after.copies().size());
    for (ShardCopy copy : after.copies()) {
      if (copy.retiring() || copy.replacedAllocationId() != 0) {
        recoveringShards.add(shardId);
      }
      if (!copy.isInSync()) {
        recoveringShards.add(shardId);
        recoveryCount +=
            before == null || before.findAllocation(copy.allocationId()) == null ? 1 : 0;
      }
    }
  }

  private void finishRecoveries(StateBuilder builder, ShardId shardId) {
    ShardRouting routing = state.getShard(shardId);
    if (routing == null) {
      return;
    }
    List<ShardCopy> copies = new ArrayList<>();
    long primaryId = routing.primaryAllocationId();
    for (ShardCopy copy : routing.copies()) {
      if (copy.retiring()
          && copy.allocationId() != primaryId
          && routing.findActivePrimary(state) != null) {
        continue; // Only the primary removes its last replica.
      }
      NodeInfo node = requireNonNull(state.getNode(copy.nodeId()));
      boolean recovered =
          !copy.isInSync() && node.online() && routing.findActivePrimary(state) != null;
      copies.add(
          recovered
              ? new ShardCopy(
                  copy.allocationId(),
                  node.getId(),
                  node.identity().bootId(),
                  copy.replacedAllocationId())
              : copy);
      if ((recovered || copy.isActive(state)) && copy.replacedAllocationId() == primaryId) {
        primaryId = copy.allocationId();
      }
    }
    if (copies.equals(routing.copies()) && primaryId == routing.primaryAllocationId()) {
      recoveringShards.add(shardId);
      return;
    }
    long term = routing.primaryTerm() + (primaryId == routing.primaryAllocationId() ? 0 : 1);
    builder.applyChange(
        new StateChange.PutShard(shardId, routing.withCopies(copies).withPrimary(term, primaryId)));
  }

  @Override
  public Scheduler getScheduler() {
    return this;
  }

  @Override
  public @Nullable NodeReport getNodeReport(NodeId nodeId) {
    return reports.get(nodeId);
  }

  @Override
  public <R extends Message, Q extends Request<R>> void registerQueryHandler(
      Class<Q> type, Rpc.Handler<Q, R> handler) {
    queryHandlers.put(type, handler);
  }

  @Override
  public void executeTask(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancellable scheduleTask(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public long getStartedTaskCount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getWallMillis() {
    return Nanos.toMillis(nowNanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}

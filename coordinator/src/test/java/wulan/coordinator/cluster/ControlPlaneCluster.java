package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.master.backup.BackupComponent;
import wulan.master.job.JobComponent;
import wulan.master.metadata.MetadataComponent;
import wulan.master.service.MasterService;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Invariants;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.TypeId;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.IndexValidator;
import wulan.state.mapping.Mapping;
import wulan.state.node.ConfirmStoppedRequest;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/**
 * Masters and data nodes that run only the control plane, in a simulation. It checks P3 as they
 * run: one hash for each version, versions in order, and no lease on a state before an acknowledged
 * one.
 */
final class ControlPlaneCluster {
  static final long TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** Creates an index unless it exists; the name "defect" makes the component throw. */
  @TypeId(60001)
  record AddIndex(IndexUuid uuid, String name, int shardCount) implements MasterRequest {}

  @TypeId(60005)
  record PutRouting(ShardId shardId, ShardRouting routing) implements MasterRequest {}

  /** Applies any changes, to build large states quickly. */
  @TypeId(60002)
  record ApplyChanges(List<StateChange> changes) implements MasterRequest {}

  /** Applies changes without the master's checks, to build a state that an earlier release left. */
  @TypeId(60019)
  record ApplyUncheckedChanges(List<StateChange> changes) implements MasterRequest {
    @Override
    public boolean isConditional() {
      return true;
    }
  }

  /** Increments the cluster setting {@code key}, unless that named {@code guardKey} is odd. */
  @TypeId(60006)
  record IncrementCounter(String key, String guardKey) implements MasterRequest {}

  /** Applies a change that cannot be decoded, which the request itself can. */
  @TypeId(60007)
  record AddUndecodableSetting(boolean conditional) implements MasterRequest {
    @Override
    public boolean isConditional() {
      return conditional;
    }
  }

  @TypeId(60003)
  record CountIndices() implements Request<IndexCount> {}

  @TypeId(60004)
  record IndexCount(int count) implements Message {}

  final class Node {
    final SimulatedMachine machine;
    final boolean masterEligible;
    final boolean dataNode;
    NodeRuntime runtime;
    ClusterService service;
    MasterService master;
    String name;
    String clusterName = ClusterState.DEFAULT_NAME;
    List<NodeAddress> listedMasters = masterAddresses;
    long walPosition;
    long pendingSyncNanos;
    List<NodeIdentity> unreachablePeers = List.of();

    Node(String name, boolean masterEligible, boolean dataNode) {
      this.name = name;
      this.machine = simulation.addMachine(name);
      this.masterEligible = masterEligible;
      this.dataNode = dataNode;
    }

    void startNode() {
      runtime = machine.startProcess();
      master =
          masterEligible
              ? new MasterService(
                  runtime,
                  listedMasters,
                  clusterName,
                  MasterService.DEFAULT_ENTRIES_PER_SNAPSHOT,
                  requestTableSize,
                  context -> TestComponent.createComponents(context, validator))
              : null;
      NodeInfo info =
          new NodeInfo(
              runtime.getIdentity(),
              name,
              getAddress(),
              "",
              masterEligible,
              dataNode,
              false,
              false);
      service = new ClusterService(runtime, info, clusterName, listedMasters);
      if (master != null) {
        service.setLeaseRequestListener(master::recordContact);
      }
      service.getClusterView().addListener(ControlPlaneCluster.this::checkAppliedState);
      service.startService(
          0,
          () ->
              new NodeReport(
                  walPosition,
                  pendingSyncNanos,
                  new Disk.Usage(100L << 30, 50L << 30),
                  0,
                  0,
                  unreachablePeers),
          () -> false);
    }

    void restartNode() {
      machine.killProcess();
      startNode();
    }

    void restartWithDisk(SimulatedDisk disk) {
      machine.killProcess();
      machine.replaceDisk(disk);
      startNode();
    }

    NodeAddress getAddress() {
      return machine.getAddress();
    }

    NodeId getId() {
      return runtime.getIdentity().id();
    }

    ClusterState getState() {
      return service.getClusterView().getState();
    }

    boolean hasLease() {
      return machine.isRunning() && ((LeasedClusterView) service.getClusterView()).hasLease();
    }

    /** Returns whether this node's state shows the running process of {@code other} as online. */
    boolean seesOnline(Node other) {
      NodeInfo info = getState().getNode(other.getId());
      return info != null && info.online() && info.identity().equals(other.runtime.getIdentity());
    }

    boolean isLeader() {
      return masterEligible && machine.isRunning() && master.getStats().status().equals("leader");
    }

    ClusterState submitRequest(MasterRequest request, MasterClient.Completion completion) {
      return simulation.awaitResult(
          callback ->
              service.getMasterClient().submitRequest(request, completion, TIMEOUT_NANOS, callback),
          2 * TIMEOUT_NANOS);
    }

    /**
     * Replaces the cluster's settings by one that admits {@code count} copies on each data node.
     */
    void setCopyLimit(int count) {
      Settings settings =
          Settings.EMPTY.withSetting(ClusterSettings.MAX_SHARDS_PER_NODE.key(), count);
      submitRequest(
          new ApplyChanges(List.of(new StateChange.PutSettings(settings, Settings.EMPTY))),
          MasterClient.Completion.APPLIED_LOCALLY);
    }

    void confirmStopped(String nodePattern) {
      submitRequest(
          new ConfirmStoppedRequest(List.of(nodePattern), service.getStats().appliedVersion()),
          MasterClient.Completion.COMMITTED);
    }

    /** Starts to add an index; the list gets one element once that is complete. */
    List<ClusterState> addIndexAsync(String name, MasterClient.Completion completion) {
      List<ClusterState> results = new ArrayList<>();
      service
          .getMasterClient()
          .submitRequest(
              createAddIndex(name),
              completion,
              TIMEOUT_NANOS,
              Callback.createCallback(
                  state -> {
                    results.add(state);
                    committedNames.add(name);
                    if (completion == MasterClient.Completion.ACKNOWLEDGED) {
                      lastAcknowledgedName = name;
                    }
                  },
                  _ -> {}));
      return results;
    }

    void addIndex(String name, MasterClient.Completion completion) {
      List<ClusterState> results = addIndexAsync(name, completion);
      simulation.runUntil(() -> !results.isEmpty(), TIMEOUT_NANOS);
    }

    void addIndex(String name) {
      addIndex(name, MasterClient.Completion.ACKNOWLEDGED);
    }

    boolean hasIndex(String name) {
      return getState().getIndex(name) != null;
    }
  }

  /** Validates the indices of the terms that start from now on. */
  IndexValidator validator = _ -> {};

  private record TestComponent(MasterContext context, AtomicInteger indexCount)
      implements MasterComponent {
    static List<MasterComponent> createComponents(MasterContext context, IndexValidator validator) {
      AtomicInteger indexCount = new AtomicInteger();
      context.registerQueryHandler(
          CountIndices.class, (_, _, reply) -> reply.onSuccess(new IndexCount(indexCount.get())));
      return List.of(
          new TestComponent(context, indexCount),
          new MetadataComponent(context, validator),
          new BackupComponent(context, validator),
          new JobComponent(context, _ -> {}));
    }

    @Override
    public boolean executeRequest(
        StateBuilder builder, NodeIdentity sender, MasterRequest request) {
      switch (request) {
        case AddIndex add -> {
          Invariants.checkInvariant(!add.name().equals("defect"), "injected defect");
          IndexState existing = builder.getState().getIndex(add.name());
          if (existing == null) {
            builder.applyChange(new StateChange.PutIndex(createMetadata(add)));
          } else if (!existing.metadata().uuid().equals(add.uuid())) {
            throw WulanException.createIllegalArgument("index " + add.name() + " exists");
          }
        }
        case IncrementCounter(String key, String guardKey) -> {
          Settings counters = builder.getState().persistentSettings();
          if (counters.getInt(guardKey, 0) % 2 == 1) {
            throw WulanException.createIllegalArgument("counter [" + guardKey + "] is odd");
          }
          builder.applyChange(
              new StateChange.PutSettings(
                  counters.withSetting(key, counters.getInt(key, 0) + 1), Settings.EMPTY));
        }
        case AddUndecodableSetting _ ->
            builder.applyChange(
                new StateChange.PutSettings(
                    new Settings(
                        new TreeMap<>(
                            Map.of(
                                "key", Json.createObject().putRawValue("a", new RawValue("{"))))),
                    Settings.EMPTY));
        case PutRouting put ->
            builder.applyChange(new StateChange.PutShard(put.shardId(), put.routing()));
        case ApplyUncheckedChanges apply -> apply.changes().forEach(builder::applyChange);
        case ApplyChanges apply -> apply.changes().forEach(builder::applyChange);
        default -> {
          return false;
        }
      }
      return true;
    }

    @Override
    public void reconcileState(StateBuilder builder) {
      indexCount.set(builder.getState().indices().size());
    }
  }

  final Simulation simulation;
  final SimulatedNetwork network;
  final List<Node> masters = new ArrayList<>();
  final List<Node> dataNodes = new ArrayList<>();
  final List<Node> nodes = new ArrayList<>();
  final Set<String> committedNames = new LinkedHashSet<>();
  private final List<NodeAddress> masterAddresses = new ArrayList<>();
  private final Map<List<Long>, Long> hashes = new HashMap<>();
  int requestTableSize = MasterService.DEFAULT_REQUEST_TABLE_SIZE;
  private String lastAcknowledgedName;
  private long nextIndexUuid = 1L << 47;

  /** Creates stopped nodes. With {@code mastersHoldData}, the masters are data nodes as well. */
  ControlPlaneCluster(long seed, int masterCount, int dataNodeCount, boolean mastersHoldData) {
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    for (int i = 0; i < masterCount; i++) {
      masters.add(new Node("master-" + i, true, mastersHoldData));
      masterAddresses.add(masters.getLast().getAddress());
    }
    for (int i = 0; i < dataNodeCount; i++) {
      dataNodes.add(new Node("data-" + i, false, true));
    }
    nodes.addAll(masters);
    nodes.addAll(dataNodes);
    if (nodes.size() < 20) {
      simulation.addInvariant(this::checkLeases);
    }
  }

  /** Starts dedicated masters and data nodes, and waits until all have joined. */
  static ControlPlaneCluster startCluster(long seed, int masterCount, int dataNodeCount) {
    ControlPlaneCluster cluster = new ControlPlaneCluster(seed, masterCount, dataNodeCount, false);
    cluster.nodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    cluster.runSeconds(1);
    return cluster;
  }

  static IndexMetadata createMetadata(AddIndex add) {
    return new IndexMetadata(
        add.uuid(),
        add.name(),
        add.shardCount(),
        1,
        Settings.EMPTY,
        Mapping.EMPTY,
        new TreeMap<>());
  }

  /** Adds a stopped data node. */
  Node addDataNode(String host) {
    Node node = new Node(host, false, true);
    nodes.add(node);
    return node;
  }

  /** Adds a stopped master that no other node lists. */
  Node addMaster(String host) {
    Node node = new Node(host, true, false);
    nodes.add(node);
    return node;
  }

  /** Adds a stopped node at a new address, with the name, roles and disk of {@code original}. */
  Node createCopy(Node original) {
    Node copy = new Node("copy-of-" + original.name, original.masterEligible, original.dataNode);
    copy.name = original.name;
    copy.machine.replaceDisk(original.machine.getDisk().copyDisk());
    nodes.add(copy);
    return copy;
  }

  Node startCopy(Node original) {
    Node copy = createCopy(original);
    copy.startNode();
    return copy;
  }

  /** Exempts the changes so far from the checks, because the masters are about to lose them. */
  void allowRollback() {
    hashes.clear();
    committedNames.clear();
    lastAcknowledgedName = null;
  }

  AddIndex createAddIndex(String name) {
    return new AddIndex(new IndexUuid(nextIndexUuid++), name, 1);
  }

  /** Returns the running leader of the highest term, waiting for one if necessary. */
  Node awaitLeader() {
    runUntil(() -> masters.stream().anyMatch(Node::isLeader));
    return masters.stream()
        .filter(Node::isLeader)
        .max(Comparator.comparingLong(node -> node.master.getStats().term()))
        .orElseThrow();
  }

  List<Node> listFollowers() {
    Node leader = awaitLeader();
    return masters.stream().filter(node -> node != leader).toList();
  }

  long getTerm() {
    return awaitLeader().master.getStats().term();
  }

  /** Waits until all running nodes are online, hold a lease and have the master's latest state. */
  void awaitConvergence() {
    List<Node> running = nodes.stream().filter(node -> node.machine.isRunning()).toList();
    long deadlineNanos = simulation.getNanos() + 2 * TIMEOUT_NANOS;
    do {
      assertThat(simulation.getNanos()).as(this::describeNodes).isLessThan(deadlineNanos);
      simulation.runFor(Nanos.ofMillis(50));
    } while (!isConverged(running));
    running.forEach(
        node -> assertThat(node.getState().indexNames().keySet()).containsAll(committedNames));
  }

  void isolateNode(Node... isolated) {
    List<NodeAddress> side = Stream.of(isolated).map(Node::getAddress).toList();
    network.partitionNetwork(
        side,
        nodes.stream().map(Node::getAddress).filter(address -> !side.contains(address)).toList());
  }

  /** Returns while every data node knows all lease witnesses to be open, and no master does. */
  void openWitnesses() {
    masters.forEach(master -> master.machine.setPaused(true));
    simulation.runFor(Nanos.ofMillis(500));
    masters.forEach(master -> master.machine.setPaused(false));
  }

  void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }

  /** Runs until {@code condition} holds, and returns the virtual milliseconds that this took. */
  long runUntil(BooleanSupplier condition) {
    long startNanos = simulation.getNanos();
    assertThat(simulation.tryRunUntil(condition, TIMEOUT_NANOS)).as(this::describeNodes).isTrue();
    return Nanos.toMillis(simulation.getNanos() - startNanos);
  }

  private boolean isConverged(List<Node> running) {
    ClusterState state = running.getFirst().getState();
    return running.stream()
            .anyMatch(
                node ->
                    node.isLeader()
                        && node.getId().equals(state.masterId())
                        && node.master.getStats().term() == state.term()
                        && node.master.getStats().committedVersion() == state.version())
        && running.stream()
            .allMatch(node -> node.hasLease() && node.getState().hash() == state.hash());
  }

  private String describeNodes() {
    return nodes.stream()
        .limit(12)
        .filter(node -> node.service != null)
        .map(
            node ->
                node.getAddress()
                    + " running="
                    + node.machine.isRunning()
                    + " halt="
                    + node.machine.getHaltReason()
                    + " "
                    + node.service.getStats()
                    + (node.master == null
                        ? ""
                        : " "
                            + node.master.getStats().status()
                            + " term="
                            + node.master.getStats().term()
                            + " voters="
                            + node.master.getStats().voters()))
        .collect(Collectors.joining("\n"));
  }

  private void checkAppliedState(
      ClusterState previous, ClusterState current, List<StateChange> changes) {
    assertThat(current.version()).isGreaterThan(previous.version());
    assertThat(changes == null || current.version() == previous.version() + 1).isTrue();
    assertThat(
            hashes.computeIfAbsent(
                List.of(current.clusterUuid(), current.version()), _ -> current.hash()))
        .isEqualTo(current.hash());
  }

  private void checkLeases() {
    for (Node node : nodes) {
      if (lastAcknowledgedName != null && node.hasLease() && !node.hasIndex(lastAcknowledgedName)) {
        throw new AssertionError(
            node.getAddress()
                + " holds a lease without the acknowledged index "
                + lastAcknowledgedName);
      }
    }
  }
}

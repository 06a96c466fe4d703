package wulan.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import wulan.api.document.WriteOptions;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.fault.NoisyHosts;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Runs steady writes and searches on a cluster of {@link NoisyHosts} in three zones, first without
 * a fault, and then while a node, a host, and a zone with the master are frozen in turn.
 */
final class NoiseRun {
  static final int NODES_PER_HOST = 8;
  private static final int SHARD_COUNT = 100;
  private static final int DOCUMENTS_PER_INDEX = 300;
  private static final long FAULT_NANOS = Nanos.ofSeconds(12);
  private static final long RECOVERY_NANOS = Nanos.ofSeconds(40);
  private static final long SEARCH_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** The measurements of one phase. */
  static final class Phase {
    final String name;
    final long startNanos;
    final List<Long> writeMillis = new ArrayList<>();
    final Map<String, Long> failureCounts = new TreeMap<>();
    final Map<String, Long> messageCounts = new TreeMap<>();
    long durationNanos;
    long versionCount;
    long electionCount;

    /** The offline marks of running nodes. */
    int evictionCount;

    int slowMarkCount;
    int promotionCount;
    int newCopyCount;
    int maxRedShardCount;

    /** The time of the last offline mark of a frozen node. */
    long detectionMillis;

    Phase(String name, long startNanos) {
      this.name = name;
      this.startNanos = startNanos;
    }
  }

  private final CheckedCluster checked;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Consumer<Phase> listener;
  private final List<IndexMetadata> indices = new ArrayList<>();
  private final SplittableRandom random;
  private final SplittableRandom noiseRandom;
  private List<SimulatedNode> frozenNodes = List.of();
  private ClusterState observedState = ClusterState.EMPTY;
  private Phase phase = new Phase("start", 0);

  NoiseRun(long seed, int hostCount, Consumer<Phase> listener) {
    this.listener = listener;
    random = new SplittableRandom(seed);
    noiseRandom = random.split();
    simulation = new Simulation(seed);
    checked =
        new CheckedCluster(
            simulation,
            ClusterShape.createShape(hostCount * NODES_PER_HOST, 3)
                .withDataNodesPerHost(NODES_PER_HOST));
    cluster = checked.cluster;
    simulation.getNetwork().setEncodingMessages(false);
  }

  Simulation getSimulation() {
    return simulation;
  }

  /** Each node coordinates a write every second, and a search every ten seconds. */
  void executeRun(int indexCount, int congestedPercent, long steadyNanos) {
    startCluster(indexCount);
    NoisyHosts noise = new NoisyHosts(cluster, congestedPercent, noiseRandom);
    sendRequests(0);
    runPhase("no fault", steadyNanos);
    List<SimulatedNode> dataNodes = cluster.listDataNodes();
    SimulatedNode node = dataNodes.get(random.nextInt(dataNodes.size()));
    runFault(noise, "node", other -> other == node);
    String host = dataNodes.get(random.nextInt(dataNodes.size())).getAddress().host();
    runFault(noise, "host", other -> other.getAddress().host().equals(host));
    String zone = requireNonNull(cluster.findLeader()).node().getZone();
    runFault(noise, "zone and master", other -> other.getZone().equals(zone));
  }

  private void startCluster(int indexCount) {
    cluster.listNodes().forEach(SimulatedNode::startNode);
    checked.waitUntilSolved(checked.health::findNodeProblem);
    for (int i = 0; i < indexCount; i++) {
      checked.admin.createIndex(
          cluster.listDataNodes().getFirst().getProcess(),
          checked.admin.describeIndex("index-" + i, SHARD_COUNT, 1, Settings.EMPTY),
          indices::add);
    }
    checked.waitUntilGreen(_ -> true);
    observedState = checked.checker.getLatestState();
    simulation.addInvariant(this::observeState);
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              phase.messageCounts.merge(MessageKinds.computeKind(message), 1L, Long::sum);
              return true;
            });
  }

  private void runFault(NoisyHosts noise, String name, Predicate<SimulatedNode> selectsNode) {
    frozenNodes = cluster.listNodes().stream().filter(selectsNode).toList();
    noise.setFrozen(frozenNodes, true);
    runPhase("frozen " + name, FAULT_NANOS);
    noise.setFrozen(frozenNodes, false);
    frozenNodes = List.of();
    runPhase("resumed", RECOVERY_NANOS);
  }

  private void runPhase(String name, long durationNanos) {
    ClusterState before = observedState;
    phase = new Phase(name, simulation.getNanos());
    simulation.runFor(durationNanos);
    phase.durationNanos = durationNanos;
    phase.versionCount = observedState.version() - before.version();
    phase.electionCount = observedState.term() - before.term();
    checked
        .documents
        .takeFailures()
        .forEach(
            failure ->
                phase.failureCounts.merge(
                    failure.type() + ": " + failure.reason().replaceAll("\\S*\\d\\S*", "#"),
                    1L,
                    Long::sum));
    listener.accept(phase);
  }

  private void sendRequests(int requestCount) {
    List<SimulatedNode> nodes = cluster.listNodes();
    SimulatedNode node = nodes.get(requestCount % nodes.size());
    if (node.isDataNode() && !frozenNodes.contains(node)) {
      IndexMetadata index = cluster.drawElement(indices);
      sendWrite(node.getProcess(), index);
      if (simulation.getRandom().nextInt(10) == 0) {
        checked.documents.searchIndex(
            node.getProcess(), index, Preference.parsePreference(null), SEARCH_TIMEOUT_NANOS, true);
      }
    }
    simulation.scheduleEvent(
        Nanos.ofSeconds(1) / nodes.size(), () -> sendRequests(requestCount + 1));
  }

  /** A write counts in the phase in which it ends, unless its coordinator was frozen meanwhile. */
  private void sendWrite(NodeProcess process, IndexMetadata index) {
    long startNanos = simulation.getNanos();
    String id = "id" + simulation.getRandom().nextInt(DOCUMENTS_PER_INDEX);
    checked
        .documents
        .indexDocuments(process, index, List.of(id), WriteOptions.DEFAULT)
        .getFirst()
        .runOnCompletion(
            () -> {
              if (startNanos >= phase.startNanos - FAULT_NANOS / 2) {
                phase.writeMillis.add(Nanos.toMillis(simulation.getNanos() - startNanos));
              }
            });
  }

  private void observeState() {
    ClusterState previous = observedState;
    ClusterState state = checked.checker.getLatestState();
    if (state.version() == previous.version()) {
      return;
    }
    observedState = state;
    for (NodeInfo node : state.nodes().values()) {
      NodeInfo before = requireNonNull(previous.getNode(node.getId()));
      phase.slowMarkCount += node.slow() && !before.slow() ? 1 : 0;
      if (before.online() && !node.online()) {
        if (frozenNodes.contains(cluster.getNode(node.getAddress()))) {
          phase.detectionMillis = Nanos.toMillis(simulation.getNanos() - phase.startNanos);
        } else {
          phase.evictionCount++;
        }
      }
    }
    int redShardCount = 0;
    for (ShardId shardId : state.listShardIds()) {
      ShardRouting routing = requireNonNull(state.getShard(shardId));
      ShardRouting before = requireNonNull(previous.getShard(shardId));
      redShardCount += routing.findActivePrimary(state) == null ? 1 : 0;
      phase.promotionCount += routing.primaryTerm() == before.primaryTerm() ? 0 : 1;
      for (ShardCopy copy : routing.copies()) {
        phase.newCopyCount += before.findAllocation(copy.allocationId()) == null ? 1 : 0;
      }
    }
    phase.maxRedShardCount = Math.max(phase.maxRedShardCount, redShardCount);
  }
}

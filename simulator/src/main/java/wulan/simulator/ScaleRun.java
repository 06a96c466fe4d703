package wulan.simulator;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.api.document.WriteOptions;
import wulan.master.protocol.Publication;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterHealth;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/**
 * Takes a large cluster in three zones through its life cycle and its large failures. Each phase
 * ends when the cluster has settled, and no acknowledged write or metadata change may be lost.
 */
final class ScaleRun {
  /** The measurements of one phase. Virtual time counts delays and timers, but no CPU time. */
  record Phase(
      String name,
      long answeredMillis,
      long settledMillis,
      long versionCount,
      long electionCount,
      CostMeter.Costs costs) {}

  /** The warm-up of a node, and one interval of the capacity reports. */
  private static final long HAND_OVER_DELAY_NANOS = Nanos.ofSeconds(95);

  private final CheckedCluster checked;
  private final SimulatedCluster cluster;
  private final CostMeter meter;
  private final int indexCount;
  private final int shardCount;
  private final Consumer<Phase> listener;
  private final List<IndexMetadata> indices = new ArrayList<>();

  ScaleRun(long seed, int dataNodeCount, int indexCount, int shardCount, Consumer<Phase> listener) {
    this.indexCount = indexCount;
    this.shardCount = shardCount;
    this.listener = listener;
    checked = new CheckedCluster(new Simulation(seed), ClusterShape.createShape(dataNodeCount, 3));
    cluster = checked.cluster;
    meter = new CostMeter(cluster);
    checked.simulation.getNetwork().setEncodingMessages(false);
  }

  void executeRun() {
    runPhase("start all nodes", () -> startNodes(cluster.listNodes()));
    runPhase("create all indices", this::createIndices);
    runPhase("write to every shard", this::writeToAllShards);
    runPhase("replace one disk", this::replaceDisk);
    runPhase("idle for 5 s", () -> checked.simulation.runFor(Nanos.ofSeconds(5)));
    runPhase(
        "add one field",
        () -> checked.admin.addField(drawDataProcess(), indices.getFirst().uuid(), () -> {}));
    runPhase("kill the master in a publication", this::killMasterInPublication);
    runPhase("restart that master", () -> startNodes(cluster.listMasters()));

    runPhase("lose a zone, write to every shard", this::loseZone);
    runPhase("restart that zone", () -> startNodes(cluster.listNodes()));
    runPhase("wait for hand-overs", this::waitForHandOvers);
    runPhase("kill a data node during hand-overs, write to its shards", this::killDataNode);
    runPhase(
        "restart all nodes",
        () -> {
          cluster.listNodes().forEach(node -> node.getMachine().losePower());
          startNodes(cluster.listNodes());
        });
    runPhase("refresh and read every shard", this::readAllShards);
    checked.checker.checkHistory(checked.history);
  }

  private void runPhase(String name, Runnable action) {
    ClusterState before = checked.checker.getLatestState();
    long startNanos = checked.simulation.getNanos();
    CostMeter.Costs costs = meter.startPhase();
    action.run();
    waitUntilSolved(checked.history::findUnansweredRequest);
    long answeredNanos = checked.simulation.getNanos();
    waitUntilSolved(checked.health::findNodeProblem);
    List<Failure> failures = checked.documents.takeFailures();
    checkCondition(
        failures.isEmpty(),
        () -> "a request failed in the phase \"" + name + "\": " + failures.getFirst());
    ClusterState after = checked.checker.getLatestState();
    listener.accept(
        new Phase(
            name,
            Nanos.toMillis(answeredNanos - startNanos),
            Nanos.toMillis(checked.simulation.getNanos() - startNanos),
            after.version() - before.version(),
            after.term() - before.term(),
            costs));
  }

  private void waitUntilSolved(Supplier<@Nullable String> findProblem) {
    checked.waitUntilSolved(
        () -> {
          String problem = findProblem.get();
          meter.skipElapsedTime();
          return problem;
        });
  }

  private void waitUntilGreen() {
    waitUntilSolved(checked.health::findNodeProblem);
    waitUntilSolved(
        () -> ClusterHealth.findShardProblem(checked.checker.getLatestState(), _ -> true));
  }

  /** The nodes start within one second. */
  private void startNodes(List<SimulatedNode> nodes) {
    nodes.forEach(
        node ->
            checked.simulation.scheduleEvent(
                checked.simulation.getRandom().nextLong(Nanos.ofSeconds(1)), node::startNode));
    checked.simulation.runFor(Nanos.ofSeconds(1));
    waitUntilGreen();
  }

  private void createIndices() {
    for (int i = 0; i < indexCount; i++) {
      checked.admin.createIndex(
          drawDataProcess(),
          checked.admin.describeIndex("index-" + i, shardCount, 1, Settings.EMPTY),
          indices::add);
    }
    waitUntilSolved(
        () ->
            indices.size() < indexCount
                ? "only " + indices.size() + " indices were created"
                : null);
    waitUntilGreen();
  }

  private void writeToAllShards() {
    indices.forEach(
        index ->
            checked.documents.indexDocuments(
                drawDataProcess(), index, listIds(index), WriteOptions.DEFAULT));
    meter.skipElapsedTime();
  }

  private void readAllShards() {
    for (IndexMetadata index : indices) {
      checked.documents.refreshShards(
          drawDataProcess(),
          index,
          listIds(index),
          () -> checked.documents.getDocuments(drawDataProcess(), index, listIds(index)));
    }
    cluster.listProcesses().forEach(checked.admin::readMetadata);
    meter.skipElapsedTime();
  }

  /**
   * Half of the nodes get the next version from the old master, and the others from the new one.
   */
  private void killMasterInPublication() {
    SimulatedNode leader = requireNonNull(cluster.findLeader()).node();
    Set<NodeAddress> receivers = new HashSet<>();
    int receiverLimit = cluster.listNodes().size() / 2;
    Cancellable filter =
        checked
            .simulation
            .getNetwork()
            .addFilter(
                (source, destination, message) ->
                    !(source.equals(leader.getAddress()) && message instanceof Publication.Deltas)
                        || (receivers.size() < receiverLimit && receivers.add(destination)));
    checked.admin.addField(drawDataProcess(), indices.getFirst().uuid(), () -> {});
    checked.simulation.runUntil(() -> receivers.size() == receiverLimit, Nanos.ofSeconds(10));
    leader.getMachine().killProcess();
    filter.cancelTask();
  }

  private void replaceDisk() {
    SimulatedNode node = cluster.drawElement(cluster.listDataNodes());
    node.getMachine().killProcess();
    node.getMachine().replaceDisk(new SimulatedDisk());
    startNodes(List.of(node));
  }

  private void loseZone() {
    String zone = requireNonNull(cluster.findLeader()).node().getZone();
    cluster.listNodes().stream()
        .filter(node -> node.getZone().equals(zone))
        .forEach(node -> node.getMachine().losePower());
    writeToAllShards();
  }

  /** The restarted zone has no primaries, and takes them over once its nodes are warm. */
  private void waitForHandOvers() {
    long version = checked.checker.getLatestState().version();
    checked.simulation.runFor(HAND_OVER_DELAY_NANOS);
    checkCondition(
        checked.checker.getLatestState().version() > version, () -> "no hand-over has started");
  }

  private void killDataNode() {
    NodeProcess process = drawDataProcess();
    ClusterState state = checked.checker.getLatestState();
    process.node().getMachine().killProcess();
    for (IndexMetadata index : indices) {
      if (requireNonNull(state.getIndex(index.uuid())).shards().stream()
          .anyMatch(routing -> routing.findCopy(process.getIdentity().id()) != null)) {
        checked.documents.indexDocuments(
            drawDataProcess(), index, listIds(index), WriteOptions.DEFAULT);
      }
    }
    meter.skipElapsedTime();
  }

  private NodeProcess drawDataProcess() {
    return cluster.drawElement(
        cluster.listProcesses().stream().filter(process -> process.node().isDataNode()).toList());
  }

  private static List<String> listIds(IndexMetadata index) {
    return List.copyOf(CheckedCluster.findIdsByShard(index).values());
  }
}
